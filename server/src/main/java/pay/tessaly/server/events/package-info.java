/** Tells other services of outcomes. A shard's archive holds each in order, so it is the outbox, and an event costs nothing to write. */
package pay.tessaly.server.events;

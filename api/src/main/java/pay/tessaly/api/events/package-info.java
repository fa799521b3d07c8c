/** The event feed, and the calls that manage webhooks. */
package pay.tessaly.api.events;

/** A shard's replicated state, as a list of parts. */
package pay.tessaly.money.part;

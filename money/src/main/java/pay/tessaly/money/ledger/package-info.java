/** One ledger shard: its commands, and what carries them out. */
package pay.tessaly.money.ledger;

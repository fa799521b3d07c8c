/** The two kinds of shard, and what they take in. */
package pay.tessaly.engine.shard;

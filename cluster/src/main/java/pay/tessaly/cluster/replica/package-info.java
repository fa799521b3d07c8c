/** One node's copy of one shard: starting safely, leading, and catching up. */
package pay.tessaly.cluster.replica;

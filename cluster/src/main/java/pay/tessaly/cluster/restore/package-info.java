/** Reads a cluster's archive, and replays its shards with no node running. */
package pay.tessaly.cluster.restore;

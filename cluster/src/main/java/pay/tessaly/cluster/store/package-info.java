/** What a node keeps on disk: one write-ahead log, and for each shard a checkpoint, a history and its index. */
package pay.tessaly.cluster.store;

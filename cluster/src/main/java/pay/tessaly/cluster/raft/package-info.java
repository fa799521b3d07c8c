/** Consensus. This is the only package that uses MicroRaft. */
package pay.tessaly.cluster.raft;

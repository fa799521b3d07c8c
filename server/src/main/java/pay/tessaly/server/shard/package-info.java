/** Runs the money rules as services on the cluster, and carries out their effects. */
package pay.tessaly.server.shard;

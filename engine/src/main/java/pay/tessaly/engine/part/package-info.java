/** Runs a shard's parts on a replica, and their duties on its leader. */
package pay.tessaly.engine.part;

/** A shard's part in a consistent backup. */
package pay.tessaly.engine.backup;

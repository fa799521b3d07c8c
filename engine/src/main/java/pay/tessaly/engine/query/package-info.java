/** What can be asked of a shard's leader, and the answers. */
package pay.tessaly.engine.query;

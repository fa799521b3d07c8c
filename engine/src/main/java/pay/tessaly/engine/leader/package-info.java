/** What a shard's leader does, beside applying its log. */
package pay.tessaly.engine.leader;

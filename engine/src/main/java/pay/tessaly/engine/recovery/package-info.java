/** What a shard's leader does differently in a cluster that was restored, and so has forgotten part of what it did. */
package pay.tessaly.engine.recovery;

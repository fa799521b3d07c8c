/** Lets a feature keep replicated state and leader-only work on every shard, beside the shard's sagas. */
package pay.tessaly.engine.extension;

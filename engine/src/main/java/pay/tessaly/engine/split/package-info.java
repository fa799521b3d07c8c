/** How a checkout shard hands half of its ids to a child. */
package pay.tessaly.engine.split;

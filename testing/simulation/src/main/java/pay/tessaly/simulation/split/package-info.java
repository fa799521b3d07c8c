/** Checkout shards that split while they serve. */
package pay.tessaly.simulation.split;

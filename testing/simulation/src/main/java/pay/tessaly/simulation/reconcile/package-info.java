/** Planted breaks, late facts and events, under every kind of fault. */
package pay.tessaly.simulation.reconcile;

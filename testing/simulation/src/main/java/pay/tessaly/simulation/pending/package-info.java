/** Legs whose funds aren't payable at once. */
package pay.tessaly.simulation.pending;

/** Runs whole clusters of real nodes in one thread, with faults drawn from a seed, and checks the promises. */
package pay.tessaly.simulation;

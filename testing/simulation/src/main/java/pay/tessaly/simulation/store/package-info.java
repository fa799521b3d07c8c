/** The archive's writing side: turning it on, and a store that is slow or down. */
package pay.tessaly.simulation.store;

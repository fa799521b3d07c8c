/** Seeded bad input, from peers and from clients. */
package pay.tessaly.simulation.fuzz;

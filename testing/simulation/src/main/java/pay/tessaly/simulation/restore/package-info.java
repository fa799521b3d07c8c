/** Losing every node, and restoring from the archive. */
package pay.tessaly.simulation.restore;

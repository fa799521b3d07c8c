/** Nodes that are slow, alone or together. */
package pay.tessaly.simulation.slow;

/** Clusters that grow, shrink, lose nodes for good, or are very large. */
package pay.tessaly.simulation.scale;

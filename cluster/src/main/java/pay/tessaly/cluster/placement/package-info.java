/** Who hosts what: the value that the directory decides and every node follows. */
package pay.tessaly.cluster.placement;

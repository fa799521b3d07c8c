/** Asking every node one question, at a small cost to each. */
package pay.tessaly.cluster.gather;

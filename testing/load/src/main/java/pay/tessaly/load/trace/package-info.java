/** Follows a sample of checkouts through the nodes' spans, and divides their wait into hops. */
package pay.tessaly.load.trace;

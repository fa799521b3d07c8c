/** Runs the nodes' Stripe connector against the fake. */
@NullMarked
package pay.tessaly.simulation.stripe;

import org.jspecify.annotations.NullMarked;

/**
 * A fake of the part of Stripe's API that a marketplace needs, with the faults that Stripe documents. It shares no code with the
 * connector, and its tests drive it with Stripe's own SDK.
 */
@NullMarked
package pay.tessaly.gatewaysimulator.stripe;

import org.jspecify.annotations.NullMarked;

/** The simulated payment gateway. */
@NullMarked
package pay.tessaly.gatewaysimulator;

import org.jspecify.annotations.NullMarked;

/** The simulated payment gateway. */
@NullMarked
package pay.tessaly.gateway;

import org.jspecify.annotations.NullMarked;

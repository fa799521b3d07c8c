/** How the parts of one run pass records to each other, so that each need read only a share of them. */
@NullMarked
package pay.tessaly.load.exchange;

import org.jspecify.annotations.NullMarked;

/** The load generator and the audit. */
@NullMarked
package pay.tessaly.load;

import org.jspecify.annotations.NullMarked;

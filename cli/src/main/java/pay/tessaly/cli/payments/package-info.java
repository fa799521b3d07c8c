/** The commands for checkouts, payouts, balances and events. */
@NullMarked
package pay.tessaly.cli.payments;

import org.jspecify.annotations.NullMarked;

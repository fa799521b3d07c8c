/**
 * The connector for Stripe. Its objects become operations in this way:
 *
 * <pre>
 * authorization  a payment intent with manual capture   pi_...
 * capture        that intent's charge, once captured    ch_...
 * void           the intent's cancellation              pi_...:void
 * refund         a refund of the charge                 re_...
 * payout         a transfer to a connected account      tr_...
 * </pre>
 */
@NullMarked
package pay.tessaly.stripe;

import org.jspecify.annotations.NullMarked;

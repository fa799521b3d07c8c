/** Checkouts, refunds, payouts and callbacks. */
package pay.tessaly.api.payments;

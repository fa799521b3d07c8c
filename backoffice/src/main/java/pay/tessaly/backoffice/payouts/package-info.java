/** Drives payout runs. */
package pay.tessaly.backoffice.payouts;

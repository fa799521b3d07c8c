/** The payout saga. */
package pay.tessaly.money.payout;

/** The proceeds of sales that aren't payable yet. */
package pay.tessaly.money.pending;

/** What is booked when the gateway's record and the ledger differ, and when the gateway takes money back by itself. */
package pay.tessaly.money.reconcile;

/** The double-entry ledger: entries, balances and payouts. */
package pay.tessaly.money.ledger;

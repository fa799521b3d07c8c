/** Entries, accounts and balances. */
package pay.tessaly.money.journal;

/** Reads of the ledger: statements, a checkout's entries, a seller's payouts and past totals. */
package pay.tessaly.money.statement;

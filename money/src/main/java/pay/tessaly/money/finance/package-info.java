/** What a finance team does to the ledger: payout runs, holds, tax remittances and adjustments. */
package pay.tessaly.money.finance;

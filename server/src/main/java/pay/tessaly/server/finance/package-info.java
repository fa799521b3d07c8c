/** The API for a finance team: statements, payout runs, tax, adjustments and verification. */
package pay.tessaly.server.finance;

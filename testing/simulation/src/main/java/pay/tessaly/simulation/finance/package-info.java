/** A finance team at work through the faults: payout runs, holds, tax, adjustments, statements and verification. */
package pay.tessaly.simulation.finance;

/** Recomputes each ledger replica's hash chain and balances from its journal, and compares the replicas. */
package pay.tessaly.server.verify;

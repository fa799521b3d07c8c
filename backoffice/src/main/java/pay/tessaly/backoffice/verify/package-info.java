/** Checks a ledger shard's replicas against each other and their own journals. */
package pay.tessaly.backoffice.verify;

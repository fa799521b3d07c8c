/** Matches the gateway's settlement feed against a shard's books. */
package pay.tessaly.backoffice.reconcile;

/** The orchestrator: the checkout and refund sagas, and the outbox that carries their entries to the ledger. */
package pay.tessaly.money.checkout;

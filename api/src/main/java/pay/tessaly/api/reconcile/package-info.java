/** The calls about reconciliation. */
package pay.tessaly.api.reconcile;

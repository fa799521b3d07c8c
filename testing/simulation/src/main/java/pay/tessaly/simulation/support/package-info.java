/** What a support desk does: it searches for orders, reads what became of them, and refunds them. */
package pay.tessaly.simulation.support;

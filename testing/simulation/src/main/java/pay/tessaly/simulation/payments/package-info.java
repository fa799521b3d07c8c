/** The clients of the payment API, and the record of what they saw. */
package pay.tessaly.simulation.payments;

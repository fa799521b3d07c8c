/** The promises, as checks on what clients and the gateway saw. They use none of the product's money rules. */
package pay.tessaly.simulation.check;

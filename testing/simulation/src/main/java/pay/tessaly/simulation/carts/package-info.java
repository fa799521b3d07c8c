/** Orders with funding and platform legs, their refunds and late facts, and a model of what they leave in each account. */
package pay.tessaly.simulation.carts;

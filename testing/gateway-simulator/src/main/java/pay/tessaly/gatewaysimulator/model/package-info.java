/** The values that the simulated gateway shares with its tools. */
package pay.tessaly.gatewaysimulator.model;

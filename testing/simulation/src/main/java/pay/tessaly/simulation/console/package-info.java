/** The calls behind the console, made while everything fails. */
package pay.tessaly.simulation.console;

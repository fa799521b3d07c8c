/** Every kind of run. */
package pay.tessaly.simulation.suite;

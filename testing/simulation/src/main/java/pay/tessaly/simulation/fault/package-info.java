/** What goes wrong during a run. */
package pay.tessaly.simulation.fault;

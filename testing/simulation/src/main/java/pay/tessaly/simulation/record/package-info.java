/** What clients sent and got back, for the checks. */
package pay.tessaly.simulation.record;

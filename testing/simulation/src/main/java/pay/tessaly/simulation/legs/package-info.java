/** Manual checkouts whose sellers ship, reduce or drop their legs one by one. */
package pay.tessaly.simulation.legs;

/** Damaged and wrong data folders, on several replicas at once. */
package pay.tessaly.simulation.storage;

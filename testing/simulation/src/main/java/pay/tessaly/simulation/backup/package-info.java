/** Backups under faults, and what a cluster that is restored from one does. */
package pay.tessaly.simulation.backup;

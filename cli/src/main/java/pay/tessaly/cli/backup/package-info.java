/** Backing a cluster up, and making a new one from the backup. */
package pay.tessaly.cli.backup;

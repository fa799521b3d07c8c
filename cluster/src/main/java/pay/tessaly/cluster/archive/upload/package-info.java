/** What leaders write to the archive, and the gate at which their work waits for that. */
package pay.tessaly.cluster.archive.upload;

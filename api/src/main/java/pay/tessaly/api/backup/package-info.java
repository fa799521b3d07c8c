/** The calls of backup and restore. */
package pay.tessaly.api.backup;

/** What only the data folders and backups of releases before 0.4 need. */
package pay.tessaly.engine.legacy;

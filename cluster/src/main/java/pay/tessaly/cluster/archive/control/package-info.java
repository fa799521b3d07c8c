/** Turning the archive on, reporting on it, and deleting what it no longer needs. */
package pay.tessaly.cluster.archive.control;

/** The archive's objects: their names and their forms. */
package pay.tessaly.cluster.archive.layout;

/** How the archive's objects are compressed and encrypted, whichever store holds them. */
package pay.tessaly.cluster.objects;

/** When old history leaves the local disks, and where in the archive it is found again. */
package pay.tessaly.cluster.archive.tier;

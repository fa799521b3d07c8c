/** Makes a new cluster's shards and settings from an archive. */
package pay.tessaly.node.restore;

/** How one node is set up. */
package pay.tessaly.cluster.config;

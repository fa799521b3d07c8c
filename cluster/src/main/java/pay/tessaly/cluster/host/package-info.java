/** All that a node needs from its machine, as interfaces, so that a simulation can stand in for the machine. */
package pay.tessaly.cluster.host;

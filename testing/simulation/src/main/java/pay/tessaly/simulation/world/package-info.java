/** Simulated time, machines, disks, network, gateway and clients. */
package pay.tessaly.simulation.world;

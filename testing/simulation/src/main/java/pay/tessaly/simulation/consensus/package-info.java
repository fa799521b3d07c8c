/** Whether shards regain their leaders: on slow disks, under overload, and when a node restarts while another is dead. */
package pay.tessaly.simulation.consensus;

/** What checkouts cost the network, and relays under faults. */
package pay.tessaly.simulation.network;

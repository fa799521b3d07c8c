/** Whether one node is fit to lead shards and serve clients: its health checks, and how they compare with its peers'. */
package pay.tessaly.cluster.health;

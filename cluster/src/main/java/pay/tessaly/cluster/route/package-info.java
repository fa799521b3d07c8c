/** Gets messages to other nodes, and calls to the leaders of shards. */
package pay.tessaly.cluster.route;

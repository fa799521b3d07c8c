/** What a node counts and logs about its work. Each lane counts for itself, with no locks. */
package pay.tessaly.server.metrics;

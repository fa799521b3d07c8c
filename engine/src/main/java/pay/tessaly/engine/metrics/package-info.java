/** What a node counts and logs about its work. Each reactor counts for itself, with no locks. */
package pay.tessaly.engine.metrics;

/** The HTTP API: it checks a request, calls the shard that owns it, and shows the answer. */
package pay.tessaly.server.api;

/**
 * Matches the gateway's settlement feed against the shards' own records. One leader reads each feed and sorts its rows
 * by shard; every shard's leader fetches its own, matches them in memory, and commits only what it found and how far it got.
 */
package pay.tessaly.server.reconcile;

/** Takes a consistent copy of every shard while the cluster runs, and keeps a restored cluster from paying twice. */
package pay.tessaly.server.backup;

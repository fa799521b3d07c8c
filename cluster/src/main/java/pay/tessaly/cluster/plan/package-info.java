/** Decides where replicas and leaders belong. It is pure: a placement and the nodes' health go in, and shards come out. */
package pay.tessaly.cluster.plan;

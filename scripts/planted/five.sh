# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# The restart rule in a group of five.
plant three-reports five-close-calls replica/RestartRule 'reports.containsKey(peer) || ' \
  'reports.size() >= Shard.majorityOf(replicas) || reports.containsKey(peer) || '
plant offer-without-commit five-close-calls replica/FloorOffers 'first.last.isBefore(log.applied())' true
plant offer-without-nonce five-close-calls replica/RestartGuard 'offer.nonce() != nonce || ' ''
plant nearest-log-excuses five-close-calls replica/RestartRule '? other : one' '? one : other'
plant no-offers five-two-lost replica/Referee 'reactor.view().placement().shard(shardId).replicas() == Shard.MIN_REPLICAS' true
plant two-lost-disks-halt five-two-lost replica/RestartRule 'damaged.size() > Shard.minorityOf(replicas)' 'damaged.size() > 1'
plant one-absence five-two-lost replica/QuorumKeeper '!mark.excludes(silent) &&' 'mark.isAllIn() &&'

# Majorities that were two of three.
plant two-followers-commit five-close-calls raft/HeldAcks 'unsynced.isEmpty() ?' 'unsynced.isEmpty() || held.size() > 1 ?'
plant one-follower-confirms five-close-calls raft/Confirmations 'Shard.majorityOf(replicas) - 1' 1
plant one-witness five-close-calls replica/ReplicaHandoff 'Shard.minorityOf(shard.replicas())' 1
plant move-needs-all-peers five-two-lost plan/Moves 'health.of(shard.node(replicaId)).isAlive() ?' 'true ?'

# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# The restart rule in a group of five.
plant three-reports five-close-calls:1 replica/RestartRule 'reports.containsKey(peer) || ' \
  'reports.size() >= Shard.majorityOf(replicas) || reports.containsKey(peer) || '
plant offer-without-commit FloorOffersTest replica/FloorOffers 'first.last.isBefore(log.applied())' true
plant offer-without-nonce five-close-calls:22 replica/RestartGuard 'offer.nonce() != nonce || ' ''
plant nearest-log-excuses RestartGuardTest replica/RestartRule '? other : one' '? one : other'
plant no-offers five-two-lost:5 replica/Referee 'reactor.view().placement().shard(shardId).replicas() == Shard.MIN_REPLICAS' true
plant two-lost-disks-halt five-two-lost:4 replica/RestartRule 'damaged.size() > Shard.minorityOf(replicas)' 'damaged.size() > 1'
plant one-absence five-two-lost:2 replica/QuorumKeeper '!mark.excludes(silent) &&' 'mark.isAllIn() &&'

# Majorities that were two of three.
plant two-followers-commit five-close-calls:10 raft/HeldAcks 'unsynced.isEmpty() ?' 'unsynced.isEmpty() || held.size() > 1 ?'
plant one-follower-confirms five-close-calls:1 raft/Confirmations 'Shard.majorityOf(replicas) - 1' 1
plant one-witness five-close-calls:5 replica/ReplicaHandoff 'Shard.minorityOf(shard.replicas())' 1
plant move-needs-all-peers five-two-lost:1 plan/Moves 'health.of(shard.node(replicaId)).isAlive() ?' 'true ?'

# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Rounds that finish on too little evidence.
plant old-answer-confirms round-close-calls raft/Confirmations 'newest - waiting.size() < number' true
plant one-follower-commits round-close-calls raft/HeldAcks 'reachedBy(majority, counts)' 'reachedBy(majority - 1, counts)'
plant own-copy-unsynced round-close-calls raft/HeldAcks 'log.isDurable(unsynced.getFirst().walPosition)' true
plant newest-round-applied far-faults replica/ProposalBatcher 'committing.element()' 'committing.getLast()'

# Rounds that take longer than they must.
plant one-round-in-flight far-rounds replica/RoundPacer 'roundTripMs >= FAR_MS' false
plant one-append-in-flight far-rounds raft/Replication 'if (ahead) {' 'if (false) {'
plant waits-for-own-disk far-slow-leader raft/HeldAcks 'acknowledged.reachedBy(majority, counts)' 0

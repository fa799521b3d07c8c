# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Rounds that finish on too little evidence.
plant old-answer-confirms round-close-calls raft/Confirmations 'newest - waiting.size() < number' true
plant two-acks-commit round-close-calls raft/HeldAcks 'unsynced.isEmpty() ?' 'unsynced.isEmpty() || held.size() > 1 ?'
plant own-copy-unsynced round-close-calls raft/HeldAcks 'log.isDurable(unsynced.getFirst().walPosition)' true
plant newest-round-applied far-faults replica/ProposalBatcher 'committing.element()' 'committing.getLast()'

# Rounds that take longer than they must.
plant one-round-in-flight far-rounds replica/RoundPacer 'roundTripMs >= FAR_MS' false
plant one-append-in-flight far-rounds raft/Replication 'if (ahead) {' 'if (false) {'

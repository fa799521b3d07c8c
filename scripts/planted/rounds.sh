# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Rounds that finish on too little evidence.
plant old-answer-confirms round-close-calls:1 raft/Confirmations 'newest - waiting.size() < number' true
plant two-acks-commit round-close-calls:1 raft/HeldAcks 'unsynced.isEmpty() ?' 'unsynced.isEmpty() || held.size() > 1 ?'
plant own-copy-unsynced round-close-calls:1 raft/HeldAcks 'log.isDurable(unsynced.getFirst().walPosition)' true
plant newest-round-applied far-faults:1 replica/ProposalBatcher 'committing.element()' 'committing.getLast()'

# Rounds that take longer than they must.
plant one-round-in-flight far-rounds:1 replica/RoundPacer 'roundTripMs >= FAR_MS' false
plant one-append-in-flight far-rounds:1 raft/Replication 'if (ahead) {' 'if (false) {'

# Raft's own rules. They are the library's, so each bug is planted where its messages pass.
plant repeated-append-truncates raft-close-calls:1 raft/Following '            leaderCommitIndex = request.getCommitIndex();' \
  'leaderCommitIndex = request.getCommitIndex(); long end = request.getPreviousLogIndex() + request.getLogEntries().size();
    if (!request.getLogEntries().isEmpty() && end > log.applied().index() && end < log.last().index()) log.truncateFrom(end + 1);'
plant earlier-vote-counts raft-close-calls:2 raft/Voting 'default -> member.handle(message);' \
  'case VoteResponse response -> member.handle(RaftCodec.voted(response.getSender(), log.term(), true)); default -> member.handle(message);'
plant earlier-entry-commits raft-close-calls:5 raft/Replication 'member.handle(pipelines.get(from).onAppended(response));' \
  'member.countOwnCopy(); member.handle(pipelines.get(from).onAppended(log.applied().term() < log.term() && response.getLastLogIndex() > log.applied().index()
    ? RaftCodec.appended(response.getSender(), log.term(), log.last().index(), 0, response.getFlowControlSequenceNumber()) : response));'

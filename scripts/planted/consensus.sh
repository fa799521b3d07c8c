# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# The restart rule, a part at a time.
plant no-floor elections:8 replica/RestartGuard 'return hasReachedFloor() || (floor != null && !last.isBefore(floor));' 'return true;'
plant one-report RestartRuleTest replica/RestartRule '|| abandoned.contains(peer);' '|| true;'
plant no-peer-term close-calls:2 replica/RestartRule 'mapToInt(Report::term)' 'mapToInt(_ -> 0)'
plant no-nonce close-calls-0.4:10 replica/RestartGuard 'report.nonce() != nonce' false
plant floor-never-lowered RestartGuardTest replica/RestartGuard 'start.floor().isBefore(floor)' false
plant vote-not-spent close-calls:2 raft/LogAdapter '.setVotedFor(self)' ''

# Quorum marks, a rule at a time.
plant out-without-leaving absences:3 replica/QuorumKeeper 'QuorumMark.Stage.LEAVING' 'QuorumMark.Stage.OUT'
plant leaving-excuses RestartRuleTest store/QuorumMark ' && absence.stage == Stage.OUT' ''
plant out-acks-count absences:15 raft/Replication 'if (!member.counts(from)) {' 'if (false) {' '!member.counts(to)' false
plant out-vote-counts absences:7 raft/Voting ' && owner.counts(voter)' ''
plant out-stands absences:7 raft/Voting 'owner.counts(member.replicaId()) && ' ''
plant own-disk-excuses absences:11 replica/RestartRule 'return isOut(peer) &&' 'return own.mark().saysOut(peer) || isOut(peer) &&' \
  'report.mark().saysOut(peer)' '(report.mark().saysOut(peer) || own.mark().saysOut(peer))' '(isOut(replicaId) && furthestMark().saysOut(replicaId))' 'isOut(replicaId)'
plant in-without-returning RestartRuleTest store/QuorumMark 'with(absence.at(Stage.RETURNING))' 'without(absence.replicaId)'
plant new-host-unchecked absences:19 replica/RestartRule 'return move.isOwn()' 'return false'
plant witness-out absences:13 replica/ReplicaHandoff '!handoffState.mark().excludes(each)' true
plant old-host-out absences:10 replica/Export '!store.log().mark().excludes(replicaId)' true
plant out-never-excuses dead-peer:24 replica/RestartRule 'report.mark().saysOut(peer)' false
plant copy-forgets-mark CheckpointTest store/Checkpoint 'checkpoint.log.appliedMark = QuorumMark.read(in);' ''
plant stop-unprepared dead-peer:6 replica/Departure '!released.contains(replica.shard())' false

# Who is taken out, what a report waits for, and a move that a fault cuts short: each with three replicas and with five.
for five in '' five-; do
  plant "${five}leader-alone-decides" "${five}one-failing" replica/QuorumKeeper 'roll.isSilentToAll(other)' 'group.silentForMs(other) >= RollCall.SILENT_MS' \
    ' || roll.takesPart(other)' ''
  plant "${five}leader-alone-readmits" "${five}one-failing" replica/QuorumKeeper ' || roll.takesPart(other)' ''
  plant "${five}out-in-a-hurry" "${five}one-failing" replica/RollCall 'SILENT_MS = 11_000' 'SILENT_MS = 1000'
  plant "${five}report-waits-for-disk" "${five}one-failing" replica/RestartGuard 'log.isStandingDurable()' 'log.isDurable(log.walPosition())' \
    'whenReportable(task))' 'task.run())'
  plant "${five}heir-asks-once" "${five}cut-moves" replica/Heir 'isOwnCopy || isHalted' false
  plant "${five}heir-drops-the-log" "${five}cut-moves" replica/HandoffState 'log.applied(), unapplied,' 'LogPosition.EMPTY, List.of(),'
  plant "${five}any-copy-inherits" "${five}cut-moves" replica/Heir 'store.copyId() != 0 && Shard.Move.copyIdOf(move.ticket()) == store.copyId()' true
  plant "${five}absent-heir-halts" "${five}cut-moves" replica/RestartRule 'replicaId == move.switchedReplicaId()' false
  plant "${five}starting-peer-excuses" RestartRuleTest replica/RestartRule '|| isVouchedOut(peer)' '|| true'
  plant "${five}fork-unseen" "${five}old-disks" replica/ForkWatch 'theirs != null' false
  plant "${five}drill-outvotes" "${five}old-disks" replica/LineageCheck 'outranked = !hasServed' 'outranked = false'
done

# Regaining a leader, and ending an overload.
plant fixed-election-timeout slow-disks:1 raft/Tasks 'task instanceof LeaderElectionTimeoutTask' false
plant impatient-leader slow-disks:7 raft/Patience 'tookMs > SLOW_ELECTION_MS' false
plant retry-storm overload:1 route/Circuit 'return open;' 'return false;' 'return (call.type ==' 'return true || (call.type =='
plant votes-behind-requests overload:1 route/Inbox 'spentMs < SLICE_MS' true

# The fence, a part at a time.
plant long-lease elections:1 replica/ProposalBatcher '< Consensus.LEASE_MS' '< 1000'
plant lease-from-answer close-calls:5 replica/ProposalBatcher 'Math.max(confirmedMs, round.sentMs)' 'loop.nowMs()'
plant stand-within-lease close-calls-0.4:42 raft/Voting 'watch.loyalForMs() <= 0' true
plant no-wait-after-start close-calls-0.4:8 raft/Voting 'loop.nowMs() - startedMs > HEARTBEAT_TIMEOUT_MS' true
plant tenure-in-hand-over close-calls:5 replica/Voter 'endBatcher(successor);' ''

# Hand-overs under load.
plant drain-starved busy-drain:1 replica/LeadershipTransfer 'Consensus.ENTRIES_AN_APPEND' 'Consensus.MAX_LAG_ENTRIES' 'MAX_LAPSE_MS = 1000' 'MAX_LAPSE_MS = -1'
plant return-starved busy-return:1 replica/LeadershipTransfer 'Consensus.ENTRIES_AN_APPEND' 'Consensus.MAX_LAG_ENTRIES' 'MAX_LAPSE_MS = 1000' 'MAX_LAPSE_MS = -1'
plant move-sheds-doubt moved-old-disks:1 replica/ContinuityWatch 'lastHost.wasAssured() && ' ''
plant doubter-hands-over-assured moved-old-disks:1 replica/Voter 'mayTell && continuity.isAssured()' mayTell

# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Damage and wrong folders.
plant no-position-salt damaged-histories:4 store/HistoryChecksums 'Frames.salt(historyId, position + at)' 'Frames.salt(historyId, 0)' \
  'Frames.salt(historyId, position)' 'Frames.salt(historyId, 0)'
plant no-scrub damaged-histories:2 store/Scrubber 'else if (from < upTo)' 'else if (false)'
plant repair-waits-for-load LongRepairTest:replicasThatAllWaitForARepairGiveEachOtherWhatTheyLack store/ShardStore 'history == null ? checkpointedEnd' 'history == null ? 0'
plant damage-taken-for-torn damaged-logs:4 store/LogReader 'expected >= proven' true 'listener.onGap(Math.max(reached, from), position);' ''
plant loss-forgotten damaged-logs:7 store/ShardLog 'return state.lost;' 'return LogPosition.EMPTY;'
plant loss-pauses-nothing double-loss:1 replica/RestartGuard 'sources.requirePause()' true
plant no-lineage wrong-folder:1 store/Lineage 'List<LogPosition> theirs = other.positions();' 'List<LogPosition> theirs = null; if (true) return false;'
plant no-probation wrong-folder:1 replica/LineageCheck 'allowsAll = false;' ''
plant checkpoint-of-a-lagging-follower faults:3 replica/LazyApplier 'waiting.add(new Waiting(new byte[0], ticks, then));' 'waiting.addFirst(new Waiting(new byte[0], ticks, then));'

# Sealed segments.
plant segment-not-synced damaged-segments:1 store/SegmentFolder 'draft.sync();' ''
plant segment-not-salvaged damaged-segments:1 store/SegmentFile 'offset < whole.length;' 'offset < 0;'
plant segment-not-sealed-again damaged-segments:1 store/Sealer 'if (damaged != null)' 'if (false)'
plant segment-not-salted damaged-segments:1 store/SegmentId 'Frames.salt(digest, to)' 0
plant sealed-records-left damaged-segments:1 store/Scrubber 'history.freeIfLeft(sealed);' ''
plant copied-index-unread KeyIndexTest:aPeersIndexThatIsCutBetweenTwoRecordsOfAKeyFindsTheEarlier store/KeyIndex 'IndexRun run = runs.get(each);' 'IndexRun run = runs.get(each); if (adoptedUpTo >= run.layout().upTo()) continue;' \
  'runs.addAll(adopted);' 'runs.addAll(adopted); adoptedUpTo = coveredUpTo();' 'private volatile boolean isOpen;' 'private volatile boolean isOpen; long adoptedUpTo;'
plant backup-skips-a-segment restore:1 store/SealedCopy 'Optional.of(() -> copy(next))' 'Optional.of(() -> {})'

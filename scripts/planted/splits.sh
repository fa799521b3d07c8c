# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Who owns an id.
plant split-no-pause split-ambush:36 split/SplitDuty 'stint.endForSplit(child);' ''
plant split-stale-read split-story:1 leader/CheckoutLeader 'redirect(Subjects.of(query))' 'redirect(null)'
plant split-stale-write split-story:1 leader/CheckoutLeader 'redirect(Subjects.of(command))' 'redirect(null)'
plant split-forgets-refunds split-story:1 split/HistoryPiece 'query.slice.contains(id)' 'query.slice.contains(id) && item.kind() != Stored.REFUNDABLE'
plant split-forgets-checkouts split-story:1 split/HistoryPiece 'query.slice.contains(id)' 'query.slice.contains(id) && item.kind() != Stored.CHECKOUT'
plant split-both-wake SplitOffHoldsTest checkout/Orchestrator 'ownership::owns' '_ -> true'
plant split-parked-twice split-holds:1 saga/ParkedSagas 'count -= sagas;' ''

# The outbox.
plant split-own-stream split-ambush:1 checkout/Outbox 'isShared ? parentStream : source' source
plant split-parents-stream split-ambush:1 checkout/Outbox 'isShared ? parentStream : source' 'queue.sharedUpTo > 0 ? parentStream : source'

# Events.
plant split-repeats-events split-story:1 events/EventsDuty 'position == 0 ? ownership.firstOwnPosition() : position' position
plant split-child-first split-story:1 api/FeedPager 'run.parentsEnd > 0 &&' 'false &&'
plant split-child-unnamed split-unheard:1 events/EventFeed 'kin.lastChild() >= knownShards' false

# Reconciliation.
plant split-rows-to-parent split-books:3 reconcile/SortedRows 'isSplitting ? placement.nextOwner(kind, id) : shard' shard
plant split-old-rows-cached split-books:2 reconcile/Reconciler 'readers.values().forEach(FeedReader::forgetPages);' ''
plant split-matches-again split-books:1 reconcile/WaitingRecords 'positions.firstFrom(scanned)' 0

# The child's replicas, and backups.
plant split-child-halts split-story:1 replica/Admission '!placement.splits().isNew(shardId)' true
plant split-parent-copied-first split-backups:1 backup/CutOrder 'shard -> placement.splits()' 'shard -> !placement.splits()'
plant split-backup-lacks-child split-unheard:1 backup/BarrierQuery 'shard >= from' false
plant coverage-unchecked split-lists:1 part/ShardLeader '!Coverage.read(query).holdsAt(shard, state.ownership())' 'Coverage.read(query) == null'
plant filling-child-exhausted split-lists:1 reconcile/NewestFirst ' && !all.isFilling(shards.get(shard))' ''
plant routed-by-saved split-lists:1 route/View 'requireNonNull(known).newest;' 'placement();'

# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Old history that leaves the local disks.
plant evicted-unread eviction-stories:8 tier/SegmentReader 'Arrays.equals(found.get(), records)' 'records.length > 0'
plant evicted-before-checkpoint eviction-stories:1 tier/Outliner 'store.afterCheckpoint(() -> {' 'reactor.loop().execute(() -> {'
plant open-hold-evicted eviction-stories:3 checkout/OldRecords 'hasOther.test(record.key())' true
plant refund-encloses-nothing eviction-stories:1 leader/CheckoutLeader 'encloseUnlessOpen(Subjects.of(command));' ''
plant repeat-encloses-nothing eviction-stories:1 leader/CheckoutLeader 'context.history().enclose(submit.id());' ''
plant chargeback-encloses-nothing eviction-stories:1 reconcile/CheckoutsRead 'Stream.of(fact.parent().owner())' 'Stream.empty()'
plant index-lacks-evicted-keys eviction-stories:5 store/HistoryFile 'item.position() < end)' 'item.position() < end && item.local() != null)'
plant ended-hold-stays eviction-stories:14 checkout/OldRecords 'parkedUntilMs < nextDueMs' 'parkedUntilMs == ParkedTimes.NEVER_PARKED'
plant rebuild-needs-the-store eviction-stories:1 replica/Import 'if (!isTiered)' 'if (true)'
plant earlier-store-forgotten eviction-stories:4 placement/Tiering 'archive == null || !archive.stage().protects()' 'archive == null'
plant predecessor-not-asked eviction-stories:5 tier/SegmentReader 'owner.shares(name)' 'owner.sharedUpTo() == Long.MAX_VALUE'
plant search-skips-evicted eviction-stories:1 search/Search '!unfetched.isEmpty()' false
plant cold-read-silences-shard eviction-stories:14 replica/FetchWait 'PATIENCE_MS = 500' 'PATIENCE_MS = 2500'
plant hold-watch-meets-evicted tiered-faults:2 gateway/SpareHolds 'catch (Evicted _)' 'catch (ArithmeticException _)'
plant filling-child-evicts eviction-stories:11 checkout/OldRecords 'if (isFilling)' 'if (isFilling && checkout.returns.isEmpty())' 'return parkedUntilMs < nextDueMs' 'return isFilling || parkedUntilMs < nextDueMs'
plant lost-failure-encloses-nothing eviction-stories:13 part/EnclosingHistory '        enclose(checkout);' ''

# The disk as a cache.
plant budget-ignored cache-stories:8 store/DiskBudget 'usedBytes() > allowedBytes()' 'allowedBytes() == 0'
plant budget-evicts-all cache-stories:8 store/DiskBudget '&& isExceeded()' '&& allowedBytes() < 1_000_000'
plant short-passes-for-current cache-stories:1 replica/Voter 'replica.isShort() ? State.SHORT' 'false ? State.SHORT'
plant unstored-passes-for-evicted cache-stories:1 store/OutlineExchange 'at < outlines().evictedEnd(), ' 'true, '
plant peers-not-asked cache-stories:1 replica/Peers '[]> then) {' '[]> then) { if (true) { then.accept(null); return; }'
plant peer-index-not-asked cache-stories:4 replica/Peers '<Boolean> then) {' '<Boolean> then) { if (true) { then.accept(false); return; }'
plant bare-outline-indexed cache-stories:4 store/HistoryFile 'outline.form() == Outline.Form.BARE' false
plant backup-fetches-evicted cache-stories:6 store/FileCopies 'outline.from() == at &&' 'false &&'
plant outline-never-thinned cache-stories:4 store/OutlineMaker 'dropsKeys || leaving.size()' 'dropsKeys && leaving.size()'

# What commands may read of it, and what readers do without it.
plant pending-sale-evicted pending:1 pending/SettledLegs 'compareTo(lastTold) <= 0' 'compareTo(lastTold) != 0'
plant uncalled-sale-evicted old-books:1 pending/SettledLegs 'hasOther.test(FundsRecords.keyOfChange(sold.leg()))' true
plant uncalled-order-evicted old-books:1 checkout/OldRecords 'ReleaseEvents.awaitsCall(checkout, hasOther)' false
plant refund-fetches-its-sale old-books:1 pending/PlainLegs 'history::readIfAtHand' 'history::read'
plant repeated-release-commits old-books:1 leader/LedgerLeader 'repeat == null ? Decision.COMMIT' 'true ? Decision.COMMIT'
plant outage-fails-verify old-books:1 replica/RemoteReplica 'FetchWait.isRefusal(answer)' false
plant hiding-record-evicted challenges:2 checkout/OldRecords 'return parkedUntilMs < nextDueMs' 'return true'
plant payout-reads-old-sales two-gateways:1 journal/GatewayFunds 'seller != null && storesHomes()' false

# Files that are mended from a peer's.
plant peers-outline-trusted mended-files:1 store/AbsentRecords '&& !stored.outlines().isAhead(listing.outline())' ''
plant own-outline-unstamped mended-files:13 store/OutlineMaker 'outlines().stamped(made)' made
plant index-never-scrubbed mended-files:10 store/Scrubber 'check(indexFrom, STEP_BYTES)' 'check(indexFrom, 0)'
plant checkpoint-never-scrubbed mended-files:10 store/ShardStore '!isIntact && !saving' 'false && !saving'
plant damaged-passes-for-current mended-files:10 replica/Replica 'mayTell &&' 'false &&'
plant mending-replica-is-silent mended-files:11 replica/Replica '(isReplaying || store.isMending())' isReplaying

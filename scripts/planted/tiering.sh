# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Old history that leaves the local disks.
plant evicted-unread eviction-stories tier/SegmentReader 'Arrays.equals(found.get(), records)' 'records.length > 0'
plant evicted-before-checkpoint eviction-stories tier/Evictor 'store.afterCheckpoint(() -> evictNext(end, rule))' 'evictNext(end, rule)'
plant open-hold-evicted eviction-stories checkout/OldRecords 'hasLater.test(record.key())' true
plant refund-encloses-nothing eviction-stories leader/CheckoutLeader 'encloseUnlessOpen(Subjects.of(command));' ''
plant repeat-encloses-nothing eviction-stories leader/CheckoutLeader 'context.history().enclose(submit.id());' ''
plant chargeback-encloses-nothing eviction-stories reconcile/CheckoutsRead 'Stream.of(fact.parent().owner())' 'Stream.empty()'
plant index-lacks-evicted-keys eviction-stories store/HistoryFile 'item.position() < end' 'item.position() < end && item.local() != null'
plant rebuild-needs-the-store eviction-stories replica/Import 'if (!isTiered)' 'if (true)'
plant earlier-store-forgotten eviction-stories placement/Tiering 'archive == null || !archive.stage().protects()' 'archive == null'
plant predecessor-not-asked eviction-stories tier/SegmentReader 'mark.isEmpty()' true
plant search-skips-evicted eviction-stories search/Search '!unfetched.isEmpty()' false
plant cold-read-silences-shard eviction-stories replica/FetchWait 'PATIENCE_MS = 500' 'PATIENCE_MS = 2500'
plant hold-watch-meets-evicted tiered-faults gateway/SpareHolds 'catch (Evicted _)' 'catch (ArithmeticException _)'
plant filling-child-evicts eviction-stories node/ShardStates 'state.ownership().isFilling()' false 'reconciliation.needsMending()' false
plant lost-failure-encloses-nothing eviction-stories part/EnclosingHistory '        enclose(checkout);' ''

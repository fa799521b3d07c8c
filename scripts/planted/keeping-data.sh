# shellcheck shell=bash
# Rules that keep data from being lost or skipped, each with the test that shows it.
plant spare-lacks-ancestors EitherStoreTest:theSpareOutlivesTheArchiveAfterTwoTakeOvers tier/SegmentReader '.filter(owner -> owner.shares(name))' '.limit(1)'
plant silent-store-keeps-bytes SegmentReaderTest tier/SegmentReader 'unanswered.getAndSet(null)' 'unanswered.get()'
plant feed-filters-by-own-level FeedDuringUpgradeTest events/EventFeed '? List.of() : EventTypes.ALL' '? List.of() : EventTypes.at(placement.featureLevel())'
plant young-copy-unseen YoungCopyTest:copiesThatAreSyncedBackBeforeTheNextSealHaltTheShards store/LogSeal 'onCopy.run();' ''
plant seam-unchecked PartedReplicasTest:aWrongReplicaThatIsBehindIsReplacedAndNotAddedTo replica/Import 'if (fork.isEmpty())' 'if (true)'
plant hand-back-before-the-row MissedSwitchTest:aLeaderKeepsItsShardUntilTheFeedShowsTheSale replica/Voter ' || current.gate().isLossUnseen()' ''
plant step-drops-the-rest LazyApplierTest replica/LazyApplier 'if (!isSound) {' 'if (true) {'
plant copied-index-not-cut KeyIndexTest:aPeersIndexThatIsCutBetweenTwoRecordsOfAKeyFindsTheEarlier store/IndexRun 'KeyHash.position(entries[at + 1]) < end' true
plant refund-entry-evicted OldEntriesTest ledger/OldEntries '!PendingFunds.concernsLaterSale(' 'true || !PendingFunds.concernsLaterSale('
plant short-replaces-old-copy cache-stories:8 replica/Disposal 'status.state() == ReplicaStatus.State.CURRENT' 'status.state() != ReplicaStatus.State.LOADING'

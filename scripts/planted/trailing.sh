# shellcheck shell=bash
# The archive that nobody waits for: its cuts, and the switch to it.
plant cut-in-any-order trailing:2 control/Cutting 'plan.order().apply(placement)' 'plan.order().apply(placement).reversed()'
plant cut-spans-leaders trailing:14 control/Cutting 'first.leadsTo(bookmark)' true
plant cut-before-its-entries trailing:4 upload/ArchiveGate 'bookmarks.add(applied,' 'bookmarks.add(NO_ENTRY,'
plant cut-from-its-end trailing:1 control/Cutting 'first.entry(), bookmark.entry()' 'bookmark.entry(), bookmark.entry()'
plant sweep-a-cuts-bases trailing-stories:7 control/Sweeper 'cuts.add(StoredCut.read(new Decoder(bytes)));' ''
plant trailing-passes-for-complete trailing-stories:5 restore/Source 'cut.get(), newest, false' 'cut.get(), newest, true'
plant gates-open-before-uploads-end trailing-stories:4 placement/ArchiveSetting 'epoch + 1, Stage.OPENING' 'epoch + 1, Stage.OPEN'
plant payout-before-the-record trailing-stories:1 gateway/CallGate 'gate.whenRecorded(' 'gate.whenArchived('
plant refund-taken-before-the-record trailing-stories:1 shard/Intake 'ArchiveMove.holdsTransfers(placement)' false
plant switch-waits-for-a-dead-node trailing-stories:1 control/ArchiveStatus 'nodesLeft.isEmpty() || shardsLeft.isEmpty()' 'nodesLeft.isEmpty()'
plant promote-ignores-the-feed trailing-stories:2 backup/UnarchivedPayments 'verdicts.containsValue(true)' false
plant promote-believes-the-operator trailing-stories:2 backup/StandbyPromotion 'body.flag("without_feeds")) {' 'saysItIsWhole) {'
plant resume-beside-old-nodes trailing-stories:2 backup/StandbyPromotion 'UNFENCED.to(!isFenced)' 'UNFENCED.to(false)'
plant promote-misses-a-capture MissedSwitchTest:aPromotionFindsACaptureThatAStoredOrderHadYetToAskFor reconcile/Reconciler 'matching.standBy(unarchived::notice);' ''
plant recovery-keeps-old-duties trailing-stories:2 part/ShardLeader 'beganAsStandby = leader.gate().isStandby();' ''

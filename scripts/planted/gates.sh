# shellcheck shell=bash
# The archive's gates, its lease and its limits.
plant answer-unarchived gates:6 replica/ProposalBatcher 'gate.forWrite(reply)' reply
plant read-unarchived gates:1 replica/ProposalBatcher 'gate.forRead(reply)' reply
plant forget-unarchived-saga gates:1 leader/Watches 'unarchived.add(saga);' ''
plant every-read-waits gates:13 leader/Watches 'Gate.answer(reply, Answer.ok(saga::writeReply), unarchived.lastEntryOf(key));' \
  'reply.accept(Answer.ok(saga::writeReply));'
plant call-unarchived gates:2 gateway/CallGate 'gate.whenArchived(() ->' 'gate.whenArchived(0, () ->'
plant void-spare-unarchived gates:9 gateway/SpareHold 'gate().whenArchived(' 'gate().whenArchived(0, '
plant post-unarchived gates:4 leader/OutboxRelay 'gate().whenArchived(' 'gate().whenArchived(0, '
plant notice-unarchived gates:6 payouts/NoticeCourier 'gate.whenArchived(' 'gate.whenArchived(0, '
plant failure-unarchived gates:10 reconcile/FailureCourier 'gate.whenArchived(' 'gate.whenArchived(0, '
plant webhook-unarchived gates:5 events/Delivery 'leader.gate().hasPassed(leader.gate().applied())' true
plant setting-unarchived gates:7 upload/PlacementUploader 'if (hasSettings && !busy)' 'if (true)'
plant split-unarchived gates:8 split/Filler 'leader.gate().whenArchived(() -> router.write(shard, command, reply));' \
  'router.write(shard, command, reply);'
plant split-unplaced gates:8 upload/ShardUploader 'if (isPlaced())' 'if (true)'
plant no-refusal-for-the-store store-outage:1 upload/ArchiveGate 'isBehind() ? WRITE_REFUSED : null' null
plant full-store-goes-unseen store-outage:1 upload/Uplink 'log.probeIfIdle();' ''
plant backlog-has-no-cap long-outages:11 upload/LogUploader 'heldBytes.get() >= maxHeldBytes' false
plant trust-any-folder unshared-folder:4 upload/ArchiveLease 'if (isRightStore)' 'if (true)'
plant sweep-needed-logs retention:1 control/Sweeper 'neededFrom.getOrDefault(run, Long.MAX_VALUE)' Long.MAX_VALUE
plant sweep-nothing retention:1 control/ArchiveControl 'keepHouse(uplink);' ''
plant leaders-circle-at-a-stop full-stop:1 replica/LeadershipTransfer '!hasTriedUnwilling' true
plant on-without-closing early-loss:7 control/ArchiveControl 'well, Stage.CLOSING' 'well, Stage.CLOSED'
plant restore-lacks-answer take-over:1 upload/ArchiveGate 'hasPassed(restsOnEntry) || ' 'true || '
plant restore-lacks-call take-over:1 gateway/CallGate 'gate.whenArchived(() ->' 'gate.whenArchived(0, () ->'
plant restore-lacks-posted take-over:8 leader/OutboxRelay 'gate().whenArchived(' 'gate().whenArchived(0, '
plant count-before-the-base gates:11 upload/ShardUploader 'base != null && reaches > archived' 'reaches > archived'
plant mirror-counts-before-the-base gates:11 upload/LogUploader ' || !sender.hasBase()' ''
plant count-out-of-order gates-0.6:12 upload/LogUploader 'upload.isDone = true;' \
  'upload.isDone = true; upload.lastEntries.forEach((sender, last) -> sender.onStored(last.item().position().index(), false));'
plant call-without-store-lease store-outage:7 upload/ArchiveGate 'uplink != null && uplink.holdsLease(loop.nowMs())' true
plant run-on-when-sealed take-over:4 upload/ArchiveLease 'if (seal.isPresent())' 'if (false)'

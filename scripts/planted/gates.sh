# shellcheck shell=bash
# The archive's gates, its lease and its limits.
plant answer-unarchived gates replica/ProposalBatcher 'gate.forWrite(reply)' reply
plant read-unarchived gates replica/ProposalBatcher 'gate.forRead(reply)' reply
plant forget-unarchived-saga gates leader/Watches 'unarchived.add(saga);' ''
plant every-read-waits gates leader/Watches 'Gate.answer(reply, Answer.ok(saga::writeReply), unarchived.lastEntryOf(key));' \
  'reply.accept(Answer.ok(saga::writeReply));'
plant call-unarchived gates gateway/CallGate 'gate.whenArchived(() ->' 'gate.whenArchived(0, () ->'
plant void-spare-unarchived gates gateway/SpareHold 'gate().whenArchived(' 'gate().whenArchived(0, '
plant post-unarchived gates leader/OutboxRelay 'gate().whenArchived(' 'gate().whenArchived(0, '
plant notice-unarchived gates payouts/NoticeCourier 'gate.whenArchived(' 'gate.whenArchived(0, '
plant failure-unarchived gates reconcile/FailureCourier 'gate.whenArchived(' 'gate.whenArchived(0, '
plant webhook-unarchived gates events/Delivery 'leader.gate().hasPassed(leader.gate().applied())' true
plant setting-unarchived gates upload/PlacementUploader 'if (hasSettings && !busy)' 'if (true)'
plant split-unarchived gates split/Filler 'leader.gate().whenArchived(() -> router.write(shard, command, reply));' \
  'router.write(shard, command, reply);'
plant split-unplaced gates upload/ShardUploader 'if (isPlaced())' 'if (true)'
plant no-refusal-for-the-store store-outage upload/ArchiveGate 'isBehind() ? WRITE_REFUSED : null' null
plant full-store-goes-unseen store-outage upload/Uplink 'log.probeIfIdle();' ''
plant backlog-has-no-cap long-outages upload/LogUploader 'heldBytes.get() >= maxHeldBytes' false
plant trust-any-folder unshared-folder upload/ArchiveLease 'if (isRightStore)' 'if (true)'
plant sweep-needed-logs retention control/Sweeper 'neededFrom.getOrDefault(run, Long.MAX_VALUE)' Long.MAX_VALUE
plant sweep-nothing retention control/ArchiveControl 'keepHouse(uplink);' ''
plant leaders-circle-at-a-stop full-stop replica/LeadershipTransfer '!hasTriedUnwilling' true
plant on-without-closing early-loss control/ArchiveControl 'well, Stage.CLOSING' 'well, Stage.CLOSED'
plant restore-lacks-answer take-over upload/ArchiveGate 'hasPassed(restsOnEntry) || ' 'true || '
plant restore-lacks-call take-over gateway/CallGate 'gate.whenArchived(() ->' 'gate.whenArchived(0, () ->'
plant restore-lacks-posted take-over leader/OutboxRelay 'gate().whenArchived(' 'gate().whenArchived(0, '
plant count-before-the-base gates upload/ShardUploader 'base != null && reaches > archived' 'reaches > archived'
plant mirror-counts-before-the-base gates upload/LogUploader ' || !sender.hasBase()' ''
plant count-out-of-order gates-0.6 upload/LogUploader 'upload.isDone = true;' \
  'upload.isDone = true; upload.lastEntries.forEach((sender, last) -> sender.onStored(last.item().position().index(), false));'
plant call-without-store-lease store-outage upload/ArchiveGate 'uplink != null && uplink.holdsLease(loop.nowMs())' true
plant run-on-when-sealed take-over upload/ArchiveLease 'if (seal.isPresent())' 'if (false)'

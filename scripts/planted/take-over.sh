# shellcheck shell=bash
# Restoring from the archive, and the check of old disks against it.
plant restore-reads-no-log take-over:1 restore/Replay 'catchUp(shards, start.reach, foreground::forEach, _ -> {});' '' \
  'replay.entry() < reliedOn' false
plant restore-acknowledges-nothing unstored-acknowledgements:1 restore/ArchiveRestore 'cut.acknowledge();' ''
plant restore-outwaits-no-lease take-over:5 restore/Succession 'store.foreground().sleep(Mark.LEASE_OVER_EVERYWHERE_MS);' ''
plant restore-seals-nothing take-over:4 restore/Succession 'store.putIfAbsent(old.names().sealed(), mark(newClusterId));' ''
plant restore-takes-old-base take-over:4 restore/ShardReplay 'entry < newest.entry()' false 'next.run() != newest.log().run()' false
plant child-has-own-stream take-over:2 restore/Cut 'own > 0 || origin == null' true
plant standby-acts take-over:1 placement/StandbySetting 'return SETTING.isSetIn(placement);' 'return false;'
plant old-disks-unchecked RestartRuleTest replica/RestartRule 'evidence.furthest().isBefore(archived)' false
plant segments-gap-unseen take-over:8 upload/SegmentUploads 'next.from() == end ? next.to() : end' 'next.to()'

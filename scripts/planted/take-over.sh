# shellcheck shell=bash
# Restoring from the archive, and the check of old disks against it.
plant restore-reads-no-log take-over restore/Replay 'catchUp(shards, start.reach, foreground::forEach, _ -> {});' '' \
  'replay.entry() < reliedOn' false
plant restore-acknowledges-nothing unstored-acknowledgements restore/ArchiveRestore 'cut.acknowledge();' ''
plant restore-outwaits-no-lease take-over restore/Succession 'store.foreground().sleep(Mark.LEASE_OVER_EVERYWHERE_MS);' ''
plant restore-seals-nothing take-over restore/Succession 'store.putIfAbsent(old.names().sealed(), mark(newClusterId));' ''
plant restore-takes-old-base take-over restore/ShardReplay 'entry < newest.entry()' false 'next.run() != newest.log().run()' false
plant child-has-own-stream take-over restore/Cut 'own > 0 || origin == null' true
plant standby-acts take-over placement/StandbySetting 'return SETTING.isSetIn(placement);' 'return false;'
plant old-disks-unchecked archived-old-disks replica/RestartRule 'evidence.furthest().isBefore(archived)' false
plant segments-gap-unseen take-over upload/SegmentUploads 'next.from() == end ? next.to() : end' 'next.to()'

# old-backup-renames-late-fact-events

**Found by** a model-run test of restores across releases.

**How it showed.** Release 0.3.0 booked a chargeback and a fee after its backup. Release 0.4 restored that backup and booked them again, under other event ids. A reader that drops repeats by id handled each twice.

**Cause.** An event's id is made from its record's key, and a late fact's key [changed at the level of 0.4](two-gateways-share-operation-ids.md), since two gateways may use one id.

**Fix.** With one gateway no two facts share an id, so the event's id is made from the old key at every level (`Event.named`). The number of gateways never changes.

**It is open** with several gateways. Two facts with one id have one old event id between them, and must have two. They may be on different shards, so neither can tell whether the other exists, and both must take the new form.
Keeping the old form for one of the gateways was weighed: its new events could then collide with another's old ones, and a reader would drop them, which is worse than a repeat.

**Cost.** None.

**Test.** `RestoredEventsTest.thoseOfRelease03KeepTheirIds`. `EventTest.alsoWithSeveralGateways` is expected to fail.

# old-backup-renames-late-fact-events

**Found by** a model-run test of restores across releases.

**How it showed.** Release 0.3.0 booked a chargeback and a fee after its backup. Release 0.4 restored that backup and booked them again, under other event ids. A reader that drops repeats by id handled each twice.

**Cause.** An event's id is made from its record's key, and a late fact's key [changed at the level of 0.4](two-gateways-share-operation-ids.md), since two gateways may use one id.

**Fix.** With one gateway no two facts share an id, so the event's id is made from the old key at every level (`Event.view`). The number of gateways never changes.

**With several gateways** no one id can serve. Two facts with one id have one old event id between them, and must have two. They may be on different shards, so neither can tell whether the other exists, and both must take the new form.
Keeping the old form for one of the gateways was weighed: its new events could then collide with another's old ones, and a reader would drop them, which is worse than a repeat.
So in a restored cluster such an event has both: its `id`, and the old one as `previous_id`.
At first the events of a gateway that was added under 0.5 had it too, as a model-run test saw. No old release had such a gateway, and that id could be the very one of a first gateway's event, so they now have none.

**Cost.** A reader that has events of 0.3 must look at that field too.

**Test.** `RestoredEventsTest.thoseOfRelease03KeepTheirIds`, and `EventTest.aRestoredClusterWithSeveralGatewaysGivesThatAsThePreviousId`.

# long-pause-delays-slow-receiver

**Found by** `SlowReceiverTest`, once other changes had shifted its seed's draws.

**How it showed.** After 45 s of timeouts, a receiver that answers in 2.3 s had 786 of 800 events a minute later. None was lost: it had all after 65 s.

**Cause.** Three waits added up. A shard drew a pause of 28 s just as the outage ended, sent eight retries one at a time to
[learn the receiver's pace](proxy-timeout-slows-retries-for-good.md) (18 s), and then widened its window (18 s).

**What we tried.** Learning the pace from four answers, or two, caught up in 56 and 53 s. But on one seed, a receiver with a queue behind a proxy of 3 s then took
1,496 and 1,072 of 4,600 events in time, where it took 4,270.

**Fix.** After a timeout, the retries pause for 15 s at most. Four seeds catch up in 48 to 51 s; the first two needed 65 and 56.

**Cost.** A receiver that hangs gets up to twice as many retries, still one at a time from each shard. The one behind a proxy of 3 s took 4,600 and 4,384 events in time
on two seeds, where it took 4,270 and 4,600.

**Test.** `SlowReceiverTest.soDoesOneThatTakesNearlyAsLong`.

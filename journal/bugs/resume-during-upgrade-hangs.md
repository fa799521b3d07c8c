# resume-during-upgrade-hangs

**Found by** a model-run test of restores and upgrades.

**How it showed.** During an upgrade from 0.2.2, `resume` at an upgraded node got 504 after 4 s in place of 503.

**Cause.** Each route had to remember to check the feature level, and this one didn't. The old leader dropped a command that it couldn't read.

**Fix.** `SagaCall.write` checks every command's own `since()`.

**Cost.** None. Those releases [no longer share a cluster](../upgrade-floor.md) with this one, but the check guards every later level too.

**Test.** `RepeatedRequestTest.aCommandThatAnOldLeaderCannotReadIsRefusedWithoutAskingIt`.

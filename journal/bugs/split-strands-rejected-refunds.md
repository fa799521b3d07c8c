# split-strands-rejected-refunds

**Found by** a model-run test of reshaping.

**How it showed.** The gateway rejected some refunds every time. A split came while they were on their way to `failed`, and they waited for an operator instead.

**Cause.** A refund fails on rejections only if no copy went unanswered. Only its leader knew that, and [a split passed nothing on](split-restarts-the-proof.md). Nor did a planned change of leader in the first 10 s of rejections.

**Fix.** A leader that gives a call up with every copy rejected commits that to `SpoiledKeys`, so it also survives a crash. Before then, its briefing says that every copy so far was rejected.
After a crash in those first 10 s the refund still stays open, as it must: the dead leader may have had a copy under way.

**Cost.** One commit for each call that is given up this way, from the feature level of 0.4.

**Test.** `GivenUpCallsTest`: the three tests of rejected refunds.

# retirement-misses-work-in-a-split

**Found by** a model-run test on real processes.

**How it showed.** A retirement got 200 though a manual checkout was open at that gateway. Its id was changing hands in a split.

**Cause.** The parent no longer owned the id, and the child didn't yet.

**Fix.** The question carries its `Coverage`, like others that go to all shards, and gets 503 in that moment.

**Test.** `RetirementTest.openWorkIsSeenThroughoutASplit`.

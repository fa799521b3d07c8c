# settled-as-failed-is-sent-by-next-leader

**Found by** a model-run test of leads from reading the code.

**How it showed.** `stuck settle --failed` had stopped some payouts' requests when their leader froze. The next leader sent them, and they were paid.

**Cause.** The operator's word was only in the leader's memory.

**Fix.** It is committed to the shard's `SpoiledKeys` before the request is answered, and kept for a week. A new leader finds it there, sends nothing, and outwaits the last copy again.

**Cost.** One commit. It needs the feature level of 0.4.

**Test.** `GivenUpCallsTest.noLaterLeaderSendsWhatAnOperatorHasFailed`.

# stuck-payouts-shut-out-new-ones

**Found by** a model-run test on real processes, before the release. **Fixed.**

**How it showed.** A run's 900 payouts met stored 500s at a gateway that closes no keys and takes 50 calls a second. While they
awaited an operator, every new refund and payout got 429, and a second run paid nobody in 90 s. With no stated rate, 1,800 such
calls made 600 searches a second.

**Cause.** Such a call was searched for every three seconds, with the rank of a new transfer. That was harmless while a proof ended
it within a minute.

**Fix.** Once a search is empty after the gateway's bounds have passed, the call is searched for only in turns that no other call wants, and
its pauses grow by a hundredth of its age, up to ten minutes. It isn't demoted sooner, since an operation that a stored 500 hides
must still be found within its minute. A poll's own pauses of 30 s were tried, and found an operation too late after a lagging
search had caught up. So was the polls' queue, where an operator's word on one call waited over a minute behind the others.

They also counted among the 24,000 that runs may have under way, so enough of them stopped every run. The leader now leaves them out.

**Test.** `PayoutOutageTest.thoseThatAwaitAnOperatorLeaveASmallGatewayToNewOnes` and `SlowBankRunTest.andWhileMoreThanItsShareAwaitAnOperator`.

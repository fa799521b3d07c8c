# remade-payment-sticks-on-stored-500

**Found by** a model-run test of restores on real processes. It is **open**.

**How it shows.** A lost run's payout had met a stored 500. The run is made again, and the seller's balance has changed, so the gateway rejects the key. The payout fails after 47 s, and waits for the next run.
If one of its copies goes unanswered meanwhile, at an adapter that closes no keys, it and its run stay open until `stuck settle`. No money moves wrongly.

**Cause.** An unanswered copy may have run, and a rejection proves nothing of it. A refund [gives such a key up](restored-refund-meets-its-used-key.md), and a payout doesn't.

**An attempt that failed.** A build gave a run's payout the same rule, and the test below passed. But the rejection may also mean that the first making's payout is pending.
In the simulation, with a search that hid that one, the seller got payouts of 1,000 and 2,000 out of a balance of 2,000. Without the rule they got one, so it wasn't kept.
[The era](restored-refund-pays-twice-on-lagging-search.md) keeps a refund from being paid twice then, but doesn't cover runs.

**Test.** `RepeatedRunTest.itsPayoutEndsThoughItsKeyIsRejectedAndOneCopyIsLost` is expected to fail.

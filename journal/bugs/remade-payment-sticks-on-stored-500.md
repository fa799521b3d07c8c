# remade-payment-sticks-on-stored-500

**Found by** a model-run test of restores on real processes. It is **open**, and no fix was built.

**How it shows.** A lost run's payout had met a stored 500. The run is made again, and the seller's balance has changed, so the gateway rejects the key. The payout fails after 47 s, and waits for the next run.
If one of its copies goes unanswered meanwhile, at an adapter that closes no keys, it and its run stay open until `stuck settle`. No money moves wrongly.

**Cause.** An unanswered copy may have run, and a rejection proves nothing of it. A refund [gives such a key up](restored-refund-meets-its-used-key.md), and a payout doesn't.

**Left to try.** The same rule for a run's payouts. It needs care: the rejection may also mean that the first making's payout is pending. [The era](restored-refund-pays-twice-on-lagging-search.md) keeps a refund from being paid twice then, but doesn't cover runs.

**Test.** `RepeatedRunTest.itsPayoutEndsThoughItsKeyIsRejectedAndOneCopyIsLost` is expected to fail.

# other-gateways-decline-fails-a-paid-payout

**Found by** a model-run test on real processes.

**How it showed.** Two adapters each numbered their own operations. The first declined a payout as `po_1`, and the second paid the same seller the same amount as its `po_1`. That payout read `failed`, so 2,000 was paid for 1,000 earned, and `reconcile` exited 0.

**Cause.** A decline was keyed by its seller and id. That named one operation only while a seller had one gateway.

**Fix.** Keys take an `OperationName`, which has the payout's id too. A record under an old key counts only for the payout that it names. It costs one more look-up for each payout's outcome.

We first meant to put the gateway in the key. But a callback for a payout that a restore has lost names none, and a restored payout may still move to another. Its reference always names the payout, which is at one gateway.
Breaks do go by the gateway (`BreakIndex`), since a row may have no reference. Such a row also used to match a record at the first gateway, whichever feed it came from.

**Test.** `SharedIdsTest`, and the suite `alike-gateways`.

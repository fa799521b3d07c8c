# released-hold-names-the-wrong-key

**Found by** a model-run trial of the product as a marketplace would use it.

**How it showed.** One key placed a payout hold and another released it. Every later read said `released`, with the first key and the time of placing, so an auditor would blame the wrong one.

**Cause.** A release saved one flag.

**Fix.** It saves its key and its time, in the same commit, and the hold shows them as `released_by` and `released_at`. A repeat by a third key changes neither.

**Cost.** Two tagged fields. A hold that was released below level 0.5 has neither. Released holds are still read only by their ids.

**Test.** `FinanceTest.aHoldKeepsWhoReleasedItFirstAndWhen`.

# stray-404-passes-canary-over

**Found by** a model's reading of the fix of [extra-row-blocks-proofs-for-good](extra-row-blocks-proofs-for-good.md).

**How it showed.** In simulation, the search lagged by 100 s, and missed the feed's last operation. One read of that id got a stray 404. A payout in doubt then got a new key, so one that was pending would have been made twice.

**Cause.** One denial made the row pass for that of no operation, and an older one, which the search showed, took its place as the canary.

**Fix.** It takes two denials, at least 2 s apart.

**Cost.** Each row of no operation at the feed's end holds a proof up for 2 s or a little more. A gateway that disowns a true id for that long, while its search is also behind, still passes.

**Test.** `AbsenceTest.aNewLeaderTestsTheSearchWithTheFeedsLastRow`.

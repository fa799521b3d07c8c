# canceled-run-hides-the-unpaid

**Found by** a model-run test of the console.

**How it showed.** A run that was canceled after 240 of 1,500 sellers listed nobody under "Not paid". The dialog for a new run said that canceled runs, and those of other currencies, "were made".

**Cause.** A shard notes a seller only when the run examines them. The dialog took every status but `failed` and `pending` for success.

**Fix.** Each shard keeps how far the run got. `/unpaid` goes on from there through the accounts, and lists as `canceled` those above the minimum now. That needs no new stored form, so it works for old runs too.
Noting them at the cancel would give the amounts of that moment, but a cancel would then read and write every account. The dialog gives an earlier run's real end and sum, and leaves other currencies out.

**Test.** `console/test/true-words.js`.

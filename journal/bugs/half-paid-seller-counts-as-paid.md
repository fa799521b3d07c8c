# half-paid-seller-counts-as-paid

**Found by** a model-run test on real processes.

**How it showed.** A refund of 1, or a cancel, dropped the whole second part of a divided payout. The run read `completed`, with nobody unpaid.

**Cause.** When the balance no longer covered the next part, the seller ended as paid, and the rest left the run's totals with no note.

**Fix.** `Parts` keeps what is dropped of each balance, and why. It pays what is still payable, and lists the rest in one note. A run that a cancel cuts short there reads `canceled`. A single payout may now take what a waiting part had set aside, where it got 503.

**Test.** `DividedRunTest`.

# hidden-pending-capture-is-made-twice

**Found by** a model-run test of 0.7.0 on real processes. The project knew of it, and had made it an assumption about the gateway. **Fixed.**

**How it showed.** A gateway listed no captures and closed no keys. It made a capture, kept it pending and answered a stored 500, and its search showed it only after 70 s. The leg of 1,000 was charged 2,000.

**Cause.** Such a capture got a new key after an empty search and a wait of 30 s. No wait is long enough for a search that breaks its bound, which is why refunds and payouts had already lost that proof.

**Fix.** `CallSafety.canPayTwice` now covers a capture at a gateway that lists no captures, closes no keys and allows several. It follows the profile in force, since a node may learn only from its first look-up that the
list is missing. So all the rules for refunds hold for it: it gets no new key, its key isn't sent after its lifetime, and it waits for an operator. `check-gateway` says so, and the assumption is deleted.

**The same mistake elsewhere.** A cancel looked for such a capture by the same search, and after 30 s called the checkout compensated while the gateway could still take the money. It now sends the key again after the void, and gets
either the operation or a decline. That also ends 30 s sooner.

**Left.** Where a hold allows one capture and none is listed, the proof of 30 s stays, since the gateway refuses a second. If the search is further behind than that, the second is declined, the checkout is undone, and the first opens a break.

**Cost.** At such a gateway, a capture that stores a 500 and makes nothing keeps its checkout open until an operator settles it. If keys last under about two hours, so does one that is unanswered at a change of leader.
The suites `handed-proofs` and `crashed-proofs`, and four cases of `AbsenceTest`, tested the long proof at that gateway. They now test it, with the same limits, at one that allows one capture.

**Test.** `HiddenCaptureTest`, and three cases of `CallSafetyTest`.

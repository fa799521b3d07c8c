# console-hides-late-failures

**Found by** a model-run test of the console.

**How it showed.** After the gateway declined a capture that had succeeded, its leg read Captured with all of it left. A refund that failed so read Succeeded. Only the ledger's entries told, and a support key can't see those.

**Cause.** A late failure changes no final status, and nothing else in a checkout or a refund showed it.

**Fix.** The timeline's operations and the list of refunds have `failed_late`, and the console shows it, and offers no refund of such a leg. The shard looks each operation up among its late facts when asked, so failures that
0.3.0 booked show too. A flag in the stored checkout would have missed those.

**Cost.** One more read for each of these two calls.

**Test.** `console/test/true-words.js`: a capture and a refund that failed later.

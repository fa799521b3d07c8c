# Refused captures of expired holds exhausted the heap

**Found by** a model-run test of [the bound on memory](../memory-in-bytes.md), on real processes.

**How it showed.** 15,000 large holds expired while their gateway was silent, and the shop then tried to capture each. Nearly all got 429, yet 13,400 came into memory, where 2,340 had room. Nodes with heaps of 600 MB exited, and again after a restart.

**Cause.** A hold must end at the time that it shows, so a late capture first proposes the expiry. It did so before it was admitted.

**Fix.** The expiry is proposed only once the capture has its room. We then read every command that can take a checkout off the disk, and found three more that did so without room:

| Way | Now |
| --- | --- |
| The cancels of an order's last two legs, sent at once. Each saw that another leg still waited | Every cancel of a leg takes room |
| A shopper's return took room when the client told of it, but that lapsed before the gateway answered the read | Room is taken when the wait's end is proposed |
| Any change that left an expired checkout on disk, such as a leg's cancel, queued its void | Only one that was woken in its turn is timed out |

**Cost.** While memory is full, a cancel that leaves the hold in place gets 429 too. A sale pays nothing.

**Left.** After a restore, what the gateway's records show of a parked checkout is applied without asking for room. No test covers the third row.

**Test.** The suite `woken-checkouts`.

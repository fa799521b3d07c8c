# A restore lets a seller be paid their reserve

**Found by** a model-run test on real processes. It is **open**.

**How it shows.** Ten sales and a payout of what was payable are lost, and sent again. A reserve of 1,000 comes back as 100, and the next run pays out the rest.

**Cause.** The lost payout is booked before the lost sales, and a sale holds no more than the balance then has.

**Left to try.** Make a recovered sale hold its whole share, whatever has come back before it.

**Test.** `OpenRestoresTest.aReserveIsHeldAgainThoughTheRestWasPaidOut` is expected to fail.

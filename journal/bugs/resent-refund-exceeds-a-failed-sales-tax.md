# resent-refund-exceeds-a-failed-sales-tax

**Found by** seed 4 of `carts-restore`, after other changes had moved its timers. **Fixed** from level `V0_7`.

**How it showed.** A restore lost three refunds that went only to gift cards and credit. The leg's capture had failed after them, and the restored cluster booked that first. The third refund stated the leg's one cent of tax, and its repeat got 422 `exceeds_tax`.

**Cause.** To make room for each lost refund, a part of the failed sale is sold again. Its fee and tax are taken in proportion to all that has gone back, since the failure's own share isn't stored. That rounded the cent onto the first two refunds, which had taken none.

**Fix.** Such a refund is bounded only by the whole leg's fee and tax. A failed sale evens both out in the end, and its sources get all their funding back either way.
Storing the failure's own share would be exact, but would change a stored form.

**Cost.** If a refund of such a leg was first refused for its fee or tax, its repeat after the restore may now succeed. The balances end the same.

**Test.** `FundedLegTest.lostRefundsOfAFailedSaleMayStateTheTaxThatWasLeft`.

# resent-refund-exceeds-a-failed-sales-tax

**Found by** seed 4 of `carts-restore`, after other changes had moved its timers. **Fixed** from level `V0_7`, and properly from `V0_8`.

**How it showed.** A restore lost three refunds that went only to gift cards and credit. The leg's capture had failed after them, and the restored cluster booked that first. The third refund stated the leg's one cent of tax, and its repeat got 422 `exceeds_tax`.

**Cause.** To make room for each lost refund, a part of the failed sale is sold again. Its fee and tax are taken in proportion to all that has gone back, since the failure's own share isn't stored. That rounded the cent onto the first two refunds, which had taken none.

**The first fix** bounded such a refund only by the whole leg's fee and tax. A refund that had been refused for its tax could then succeed after a restore. That rule is kept only for replaying logs of `V0_7`.

**Fix.** A leg stores the failure's own share, and sells exactly that again. The usual check of a refund holds.

**Test.** `FundedLegTest.lostRefundsOfAFailedSaleMayStateTheTaxThatWasLeft`, and `aLostRefundOfAFailedSaleIsRefusedAgain`.

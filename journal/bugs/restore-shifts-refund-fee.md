# restore-shifts-refund-fee

**Found by** a model's reading of this project's manual.

**How it shows.** A leg has two refunds of 5 and a fee of 10%. After a restore they are sent again in the other order, and the one unit of fee goes to the other refund.

**Cause.** A refund's fee and tax keep the leg's running total in proportion, so they depend on the refunds before it. The gateway has neither figure.

**It is open.** The sum and every balance are as they were. Booking in the feed's order wouldn't do: that is the order in which refunds succeeded, not that in which they were reserved, and it lacks those that were declined.
The figures could go into each refund's metadata. That wasn't built: a refund would then be booked with figures that don't follow from those before it, which every rule about a leg's remaining fee assumes.

**Test.** `RestoredDetailsTest.refundsThatAreSentAgainInAnotherOrderKeepTheirFees` is expected to fail. `butTheirSumAndTheBalanceAreAsTheyWere` passes.

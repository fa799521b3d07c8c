# won-dispute-stays-on-seller

**Found by** a model-run test of the books.

**How it showed.** A sale was charged back, its capture failed, and the dispute was won. The seller was left owing the fee and the tax. With the failure first, all stood at 0.

**Cause.** `Clawbacks` gave each change to the seller as a chargeback or as an undone sale, and never moved an amount from one to the other.

**Fix.** Both shares are worked out from the leg's totals: a failed capture undoes all that isn't refunded, and leaves nothing for a chargeback to take.

A leg that 0.3 left wrong at first stayed so until its next fact or refund. Now each leader goes through its late facts for such legs (`FailedSales`), and has their shares worked out again. It sends that on if a split has moved the leg, which no test covers.

**Cost.** A new leader reads the late facts once more. The old rule stays for logs from below the level of 0.4.

**Test.** `FactsInAnyOrderTest`, and `GatewayFundsTest.anUpgradeFreesASellerOfAWonDisputeOnAFailedSale`.

# inherited-lost-payouts-wait-with-polls

**Found by** a model-run test of 0.5.0.

**How it showed.** A gateway lost every payout request for three minutes, and the nodes restarted. Once it was well, and shoppers used its whole rate, those payouts took up to 110 s.

**Cause.** Only a leader knew which payouts the gateway had. A new one took any that was over two minutes old to be with the bank, and gave it the lowest rank.

**Fix.** From level `V0_6`, a leader commits that a payout is with the bank once the gateway has called it pending three times. A new leader polls those at leisure, and looks the others up with a payout's own rank.
Looking all of them up at that rank needs no commit, but the lost ones would then wait behind thousands that a bank holds for days.

**Cost.** One more command for each payout that stays pending. After the upgrade, those that were already pending get theirs at their next poll, and a leader that comes before that looks them up promptly.

**Test.** `InheritedPayoutsTest`.

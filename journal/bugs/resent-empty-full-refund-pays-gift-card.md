# resent-empty-full-refund-pays-gift-card

**Found by** a model-run test on real processes.

**How it showed.** A full refund was confirmed as 0. An earlier refund then failed, and the card's part was charged back. After a restore the full refund came back as 200.

**Cause.** `LegPast` found two states in which it needed no call, and chose the one in which it took something.

**Fix.** With more than one possible amount the answer is 409 `parts_unknown`, and the client sends the parts of its first answer. In 60 seeds of `carts-restore`, with 1,800 orders, that was needed 27 times.

**Test.** `ResentFullRefundTest.anEmptyOneDoesNotTakeWhatCameBackLater`. `carts-restore` now compares each resent full refund's amount.

# failed-capture-strands-gift-card

**Found by** a model-run test on real processes.

**How it showed.** A capture failed late. The ledger gave a gift card's 6,000 back, but nothing told the shop.

**Cause.** A late fact had only the card's amount.

**Fix.** It has the `funding` that its booking moved, and the guide says what to do with that.

**Test.** `SummaryTest.lateFailuresTellWhatTheGiftCardGetsOrPaysAgain`.

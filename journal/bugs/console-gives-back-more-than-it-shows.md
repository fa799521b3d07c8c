# console-gives-back-more-than-it-shows

**Found by** a model-run test of the console.

**How it showed.** After a refund and a chargeback of a funded leg, "Give back $15.00" refunded $35.00.

**Cause.** The console worked out what was left by a rule of its own, which took a chargeback from the gift card's part too.

**Fix.** The timeline gives what each leg has left, from the record that a refund goes by. The console shows that, and
sends it as the full refund's `max_amount`. A second read alone would miss a leg that is captured in between.

**Cost.** One look-up for each leg of a timeline.

**Test.** `console/test/remainders.js` and `sums.js`.

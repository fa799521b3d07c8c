# console-shows-ordered-amount

**Found by** a model-run test of the console.

**How it showed.** An order of 55, of which 15 was captured and the rest canceled, read "$55.00 Completed", and its canceled legs kept a share. A payout of 100 with 25 returned read "$100.00 Returned".

**Cause.** The pages were written before legs could end alone or payouts come back in parts, and showed the amount that was asked for.

**Fix.** The heading and the lists add up the legs as they were captured, and the details give what was ordered. A dropped leg has no share. A payout says how much came back.

**Cost.** None.

**Test.** The first two of `console/test/true-words.js`.

# card-number-before-expiry-is-stored

**Found by** a model-run test of the fixes to the clients and the console.

**How it showed.** `4189-1724-3535-2036-12-28` was stored, which 0.3.0 refused. So were groups with `%20` or `\n` between them.

**Cause.** [The fix for dates](dated-refund-reason-is-refused.md) took the card's last group and its expiry for one.

**Fix.** After three groups of four digits, a year is a card's last group. Those escapes count as spaces.

**Cost.** A date right behind three four-digit numbers can be refused. The test of dates had such a case, and now has two numbers there: the two texts are the same, and storing a card is worse.

**Test.** `CardNumbersTest.aCardNumberIsFoundHoweverItIsWritten`.

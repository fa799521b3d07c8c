# long-listing-starts-again

**Found by** reading the code. **Fixed.**

**How it showed.** A bucket that answered every other call with SlowDown could never list more than a page.

**Cause.** Any error failed the whole listing, and its repeat began at the first page.

**Fix.** Each later page is tried up to eight times.

**Test.** `OddBucketTest.aListingGoesOnFromThePageThatFailed`.

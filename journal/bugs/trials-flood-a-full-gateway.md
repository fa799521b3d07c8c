# trials-flood-a-full-gateway

**Found by** a model's run of `capture-burst` and `brownout` with seeds 2001 to 2300.

**How it shows.** In 4 seeds of `capture-burst`, 6 to 11% of the checkouts get 429. In one more, and in one of `brownout`, the gateway refuses 11 to 12% of the calls, where 10% are allowed. With that check left out, every accepted payment of those seeds ended, and the gateway made no operation twice.

**Cause,** in the one seed of each that was traced. Each node's limit is under 20 calls a second, so it is lifted for a trial after 10 s, and again after 20. The whole queue then leaves at once, and most of it is refused.
In `capture-burst` that queue holds the captures that were accepted before the limit showed. It takes about 25 s to drain, and authorizations wait behind it. A trial can't wait for a short queue, since a limit that strays have brought keeps it long too.

**Fix.** With [one budget](../gateway-budget.md), the test for strays lowers the rate and doesn't lift it. Checkouts also keep a quarter of the rate while such a queue drains. 20 new seeds of each suite passed.

**Test.** `RareSeedsTest.aBurstOfCapturesKeepsNoCheckoutOut`.

# cut-in-mid-round-is-noticed-late

**Found by** the suite `cut-off`, in one seed of 2,000. **Fixed.** Nothing was lost.

**How it showed.** One node of ten was cut off, and kept a client waiting for 1,001 ms, where [the limit](../cut-off.md) is a second.

**Cause.** The cut fell 5 ms after a round of pings, so a few of their answers still came. Those peers then counted as within reach for as long as the cut lasted.
A node that hears some of its sample waits for a wider poll, which came 100 ms after its own verdict would have.

**Fix.** A peer also counts as silent once its last answer is 800 ms old.

**Test.** `RareSeedsTest.aCutInTheMiddleOfARoundOfPingsIsNoticedInTime` plays the seed, which may play another run once the code changes.

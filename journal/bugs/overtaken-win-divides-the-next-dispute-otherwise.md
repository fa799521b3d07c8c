# With one capture and two disputes, the shares depend on the order of booking

**Found by** a model-run test of [the fix for partial wins](partial-win-is-overtaken.md), on real processes. It is **open**. Each order's total is right.

| Story | Result | Cause |
| --- | --- | --- |
| A dispute of 3,100 is moved to one seller, 2,767 of it is won, and one of 4,300 opens before the feed is read | That seller bears 1,633, and would bear 2,163 if each had been booked in turn | The partial win waits for the feed, and only a smaller dispute waits with it |
| Two disputes and two wins, whose callbacks come in reverse | A leg's `charged_back` is one cent off the sum of its late facts | The disputes are divided again, and no event tells of that |

Of 120 random stories, seven showed the first, all with moved shares, and four the second. Finance can move the shares of a dispute that isn't won.

**Left to try.** While a shared capture has an open dispute, let only the feed book its disputes and wins. Every win would then wait for the feed, and not only a partial one.

**Test.** `OneCaptureTest.soIsALargerOne`, which is expected to fail.

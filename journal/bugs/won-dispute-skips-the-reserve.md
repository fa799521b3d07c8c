# won-dispute-skips-the-reserve

**Found by** a model-run test on real processes. **Fixed** from level `V0_8`.

**How it showed.** A pending sale was charged back, released and won back. Nothing of it was held.

**Cause.** The share was taken only of what was pending at the release.

**Fix.** The difference that an entry makes to [the story of its leg](../reserve-stories.md) is posted, which also has the cost. Without the chargeback the release has more, and so has its share.

**Test.** `ReserveOrdersTest` and `OneCaptureOrdersTest.whatIsUndoneLeavesTheReserveItsShare`.

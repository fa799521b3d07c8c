# undone-refund-skips-the-reserve

**Found by** a model-run test on real processes. **Fixed** from level `V0_8`.

**How it showed.** A refund of a pending sale was declined after the release, and all of the sale became payable.

**Cause.** That of [won-dispute-skips-the-reserve](won-dispute-skips-the-reserve.md).

**Fix.** The difference that an entry makes to [the story of its leg](../reserve-stories.md) is posted, which also has the cost.

**Test.** `ReserveOrdersTest`, also for a refund from before the upgrade.

# sole-sale-proves-no-switch

**Found by** fresh seeds of `trailing-stories`, 9100007 and 9300008. **Fixed.** Nothing was lost.

**How it showed.** The store was down, and the operator ran `archive trail`. The only sale after that got 504, until another sale came or the store returned.

**Cause.** The archive's state was `open` as soon as the directory had decided so, but each leader opens its gate at its next tick, up to 100 ms later. A sale in between doesn't count as
[proof of the switch](store-that-missed-the-switch-looks-complete.md).

**Fix.** Each gate reports that it has opened, and the state stays `opening` until all have.

**What failed.** At first the command slept for a second before it returned. That hid the gap from `ArchiveTrailingIT`, and left it to callers of the API.
The first real fix missed a gate that had yet to report, and its first test passed without any fix, since all nodes tick in step there. A stall of the leader's timers showed both.

**A second cause.** Only the leader that took a sale watches for its row. In seed 9300032 the shard was handed to its preferred leader half a second after the sale, and in seed 4730067 of 0.7.0 after 150 ms. A healthy leader now keeps its shard until the switch is seen.
If it dies in that second, the next sale still has to show the switch.

**Test.** `MissedSwitchTest.aSoleSaleRightAfterTheSwitchIsEnough` and `aLeaderKeepsItsShardUntilTheFeedShowsTheSale`, and `RareSeedsTest.aSoleSaleJustAfterASwitchIsConfirmed`.

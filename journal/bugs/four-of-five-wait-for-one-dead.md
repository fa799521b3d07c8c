# four-of-five-wait-for-one-dead

**Found by** a model-run test of [the fix for two old disks](two-old-disks-look-healthy.md), which causes it. **Open.** No fix keeps every commit.

**How it shows.** Of five nodes one has long been dead. Three crash and return while the fifth runs on. Their shards wait for `start-without`, where 0.5.0 served.

**Why it stays.** In another history the fifth was cut off, and the three took the dead one back, committed with it, and returned on old copies. All four see the same in both, so a rule that serves in the first loses writes in the second.

**What failed.** We let one running replica's word excuse the dead node. The four then served, and in the other history a confirmed hold read 404 though the silent node had it. [The gateway's feed](all-old-disks-deny-sales.md) has no row for a hold. Skipping the dead node after 15 s lost the same hold.

Taking a node back only with the consent of all that are in would part the histories. But a node that returned after another had died could then never count, and a shard of five would stop with three alive.
With a synchronous archive, the four serve by themselves.

**Test.** `OpenOutagesTest.fourOfFiveServeAfterThreeHaveCrashed` is expected to fail. `butNotIfTheThreeHaveGoneBackBehindTheFourthsBack` is the other history.

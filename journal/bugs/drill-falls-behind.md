# drill-falls-behind

**Found by** the suite `take-over-finance`. **Open.**

**How it showed.** A drill of a running cluster hadn't ended after 390 simulated seconds, on a store that failed a tenth of its calls. Nothing is lost or changed, and a dead cluster's archive doesn't grow.

**Cause.** A drill reads [in passes](../restoring-the-archive.md#a-drill-of-a-running-cluster), each up to the end of the log at its start. It takes the nodes' logs in turn, and each window waits for its slowest object. If that is slower than the cluster writes, each pass is
longer than the last. A long reading is also more likely to be spoiled by a new leader or a split, and then starts again. A take-over of a running cluster has only the first pass before its seal, but can be slowed in the same way.

**Tried.** Repeating a window's late reads together, and then after 0.5 s beside their first tries. Both shortened the passes, and neither bounds them. Halving the store's failures in the suite only hid it, and was taken back.

**Not yet tried.** Reading all nodes' logs side by side, with a window that slides, and keeping the objects of one pass for the next.

**Test.** `SlowDrillTest` is expected to fail. Other seeds of the `take-over` suites can fail in the same way, with `a restore has taken two minutes`.

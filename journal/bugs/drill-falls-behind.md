# drill-falls-behind

**Found by** the suite `take-over-finance`. **Fixed.**

**How it showed.** A drill of a running cluster hadn't ended after 390 simulated seconds, on a store that failed a tenth of its calls. Nothing was lost or changed. Seeds 5, 6 and 15 of the suite's first 19 failed so.

**Cause.** A drill reads [in passes](../restoring-the-archive.md#a-drill-of-a-running-cluster), and each went to the end of the log at its own start. It took the nodes' logs in turn, and each window waited for its slowest object. If that was slower than the cluster wrote, each pass was
longer than the last.

**Tried.** Repeating a window's late reads together, and then after 0.5 s beside their first tries. Both shortened the passes, and neither bounds them. Halving the store's failures in the suite only hid it, and was taken back.
Listing the later passes' ends before reading them, with all nodes' logs read side by side, left 4 of 100 seeds failing. There the history was fetched four segments at a time, each four waiting for the slowest.
A sliding window left 2 of 100, in which a new leader or a split spoiled reading after reading.

**Fix.** Only the passes' *ends* must come in order, and not their reading. So a drill first settles everything by a few listings: the bases, each pass's end, and that no split came between. Nothing that the cluster does after that lengthens or spoils the reading.
Each call repeats by itself, and logs and history are read through sliding windows.

**It came back** in 1 of 1,000 seeds of `take-over`. A leader that changed *while* those listings were made still spoiled the reading, which showed only at its end, 9 to 33 s later, four times in a row. The drill now lists the bases once more, and starts again at once.

**Test.** `SlowDrillTest`. Every `take-over` suite also fails a restore that takes two minutes.

# idle-disk-passes-for-slow

**Found by** the suite `dead-gateway`, in one seed of 2,000. **Fixed.** Nothing was lost.

**How it showed.** A nearly idle node with a sound disk gave up its leaders and failed `/readyz`, for "a synced write takes 27 ms, and 2 on its peers".

**Cause.** The check takes the median of three readings, so that one pause counts for nothing. But an idle log was timed only every 1.5 s, and each timing stood for three readings.
Two slow writes in a row so made three seconds of a slow disk.

**Fix.** A reading that is over the limit is followed by a new probe at once.

**It was half of the cause.** One of the next 1,850 seeds failed alike, with writes of over 30 ms for a second and a half. No simulated sync takes over 8 ms by itself, but [those of all machines nest](../copied-folders.md).
The suite now keeps them apart, with its checks unchanged, and the test below makes two syncs slow on purpose.

**Cost.** An idle node whose disk is slow probes it twice a second.

**Test.** `SlowNodeTest.twoSlowWritesOfAnIdleLogCostNoLeaders`.

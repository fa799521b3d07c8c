# cold-cluster-misses-the-minute

**Found by** a model's reading of this project's manual and journal. It is **open**.

**How it showed.** [On 970 cold machines](../thousand-machines.md), 776 of 5.9 million checkouts took over 60 s, and the slowest 91. Money moved once.

**Cause.** Not established. That account suspects the compiler, the first packet to each peer, and leaders that leave a cold node for another as cold.
Reactors waited for up to 1.7 s there, which is longer than a lease, so [the cause of a crowded restart's delay](crowded-restart-misses-the-minute.md) is a fourth suspect.

**What we tried.** Simulated clusters of 6 and 12 nodes sold 100 or 200 checkouts a second for 70 s. Each message cost 0.6 ms, times a stretch that was drawn for each node and fell to 1 over 30 to 70 s.

| Greatest stretch | Result |
| --- | --- |
| 10 to 120, in 21 runs | Up to 5 nodes of 12 gave up their leaders, and up to 42% of the checkouts were refused. No accepted one was found late, though nine of the runs timed only its capture |
| 200, in 4 runs | The slowest capture came after 47 s. In one run, readers saw three checkouts end after over 60 s, but their own reads were retried 3 s apart |

That one run is too near the limit to show anything, and no compiler makes a node 200 times slower. The simulation has no cost for a connection, and the run needs hundreds of machines.

Slowing all nodes at once does show it. Three nodes began a sale of 100 a second at a stretch of 20, which fell to 1 over 100 s. They accepted 57 checkouts, and 150 of those 171 captures came over 60 s later. At a stretch of 4 all 3,000 were on time.
That is the load of [a crowded restart](crowded-restart-misses-the-minute.md), whose attempts apply here, and whose one kept change should help. Refusing more can't end it, since 98% were refused. Whether the real run had this cause is unknown.

**With 0.5,** the run on 970 machines [wasn't repeated](../separate-machines.md#970-machines-not-run). On 201, with a sale that began 65 s after the nodes started, the slowest of 2.27 million checkouts took 13.7 s. But 0.3.0 had none late at that size either, so this doesn't show a fix.

**With 0.6,** 84 cold nodes with heaps of 800 MB shared 28 cores of one machine. In one run they accepted all of 5,000 checkouts a second for 70 s, and the slowest took 8.8 s. That size doesn't show the bug.

**With 0.7,** [480 machines](../release-on-separate-machines.md#480-machines-of-one-core) had no late checkout, but the slowest took 44 s. Most had ended their rehearsals, and 970 weren't to be had, so this doesn't show a fix either.

**What to do.** Give a new cluster a minute before a sale, so that its nodes finish [their rehearsals](../rehearsal.md). Its gain has been measured only on three nodes.

**Test.** `StarvedNodesTest.coldNodesKeepTheMinute` is expected to fail. `coolNodesKeepTheMinute` is its control.

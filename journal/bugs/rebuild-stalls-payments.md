# rebuild-stalls-payments

**Found by** a model's reading of this project's manual and journal. A test showed one way to it, which is fixed. That may not be the one that was seen.

**How it showed.** [Once](../moves.md), while a wiped node copied 21 GB under a sale of 2,000 a second, all payments stood for 2 s and 1,847 submits were refused. The audit was clean. It didn't recur with a probe on the disk.

**Cause,** as far as we first knew. All the nodes shared one machine and one disk, and a wiped node's copy isn't paced. With one replica of three rebuilding, every commit needs both of the others, so a pause of either, or of that disk, stops every shard. That is a guess.

**What we tried.** Three simulated nodes sold 100 a second, and one was wiped after 25 s. In three seeds nothing was refused, and the longest time without an accepted checkout was 90 ms.
Its history was tiny, and simulated nodes share no disk, so this shows only that the protocol has no such pause of its own.

**Measured again,** with 0.4 and a tenth of the history: `LARGE_ORDERS=1 HISTORY_MB=2000 scripts/drill.sh rebuild 300` on four cores, beside a probe that synced a file on the same disk up to 50 times a second.
The drill kills the node, deletes its folder and starts it at one moment, so for this run they were 10 and 8 s apart. Nothing was refused, and the audit was clean.

| Step | A submit's p99 in the worst second | The probe's slowest sync |
| --- | --- | --- |
| The ten seconds before | 30 ms | 14 ms |
| The node is killed, and its shards elect leaders | 733 ms | 15 ms |
| Its 2 GB are deleted | 18 ms | 13 ms |
| It copies them, in 20 s | 111 ms, and 434 ms as it ends | 39 ms |

The longest pause is the kill's, which in the first run fell together with the start of the copy. That may be what was seen, on a machine with a load average near 40, but we can't tell.

**A wrong guess, on this disk.** Three writers that synced 4 MiB at a time, as a copy does, wrote 5 GB in 9 s, and the probe's slowest sync was 19 ms. Deleting those files made it 49 ms at most. The run of 21 GB wasn't repeated.

**A model of a shared disk.** `SharedDiskTest` has three simulated nodes sync to one device, which takes them in turn at 1 MB a second. A node with about 6 MB of history starts again under a sale of 20 a second.

| The node | The longest time without an accepted checkout |
| --- | --- |
| Has its folder | 0.3 s |
| Was wiped | 2.9 s |
| Was wiped, and copies one shard at a time, not three | 2.7 s |

So an unpaced copy can stop all payments, but only on a device that takes about half a second for one of its writes, and those are 4 MiB at most. The disk that we measured is far faster.
Fewer copies at once don't help, so that change was dropped. We then thought that the copy must be paced by its peers' disks.
A first model let a copy end while its last write was still in the queue, and overstated the stall as 5.4 s.

**The 0.3 s was one seed's luck.** An unrelated change gave that seed other random numbers, and 2.3 s. Over twelve seeds, a node that has its folder stops payments for 0.3 to 4.0 s on 0.4.0, and for over 2 s in four of them.
The build of that day took 0.4 to 3.4 s, and over 2 s in two. So on such a disk a plain restart has the bug too.
Over 63 seeds, 0.4.0 is over 2 s in 17 and 0.5 in 18. Their medians are 1.1 and 1.4 s, which a rank test can't tell apart (p = 0.27).

**The cause in the model.** A trace of every sync showed that the stalls follow the size of single syncs, and not the copy's rate. Three copies each synced 400 to 850 KB at once. After a plain restart, a checkpoint synced 1.4 MB that
its history had gathered since the last one. The log's next write waited behind all of it.

**Fix.** A history is synced after each quarter of a log segment, which is 4 MiB, and a node's shards take turns at that (`SyncTurns`). Slices alone wouldn't do, since a restart replays all shards at once. Nothing is slowed on purpose.
Over 21 seeds each, the longest stall is now 0.4 to 0.9 s after a restart, and 0.3 to 1.0 s in a rebuild.

**A false relapse.** One seed later stalled for 3.0 s. Its trace had five slices reach the device in one millisecond, each in its turn. The simulation blocks only six threads at once, and let a further one go on after it had booked the device's time.
Such a sync now always blocks, and that seed stalls for 1.2 s.

**Limit.** The slice is fixed. One that shrank with the time of a sync would starve the history on a disk whose syncs are slow at any size. So a device that writes under about 8 MB a second can still hold the log up for half a second.
That is **open**, and `SharedDiskTest.evenOnADeviceThatIsTenTimesSlower` is expected to fail.
A checkpoint's image is still one sync. The run of 21 GB wasn't repeated.

**Test.** `SharedDiskTest.aNodeThatIsRebuiltStopsNoPayments` and `noRestartStopsPayments`, with 21 seeds each.

# The quiet day's tail

`./tpay bench workloads/sale-quiet.json --base 100 --server-cpus 0-2` may add 15 ms at p99, and added 16 to 30. Times
are in ms, and each figure is one run, on a 32-vCPU virtual machine with Linux 7.3.

## What the slowest checkouts waited for

**Wrong guess:** [five syncs in a row](stalls.md). Throwaway timers showed a sync
at 0.5 / 1.5 (p50 / p99). Of the slowest 120 checkouts, 114 met a lane's task that took over 3 ms, and 4 a slow sync.

`perf` showed those tasks to be off the CPU. Each node has one core. The lane wakes the log's thread, which takes the core
and soon sleeps. Linux then picks the compiler, not the lane, and leaves it there for 3 to 6 ms. At this rate methods reach
the compiler's thresholds late, so it is still at work after 90 s, for 4% of the time.

## Options

Four clusters ran at once, on their own CPUs and one disk. *Touch* is the heap touched at start, *zeros* the log's file
filled ahead, *early* `-XX:CompileThresholdScaling=0.1`, and *slice* a 100 us time slice for the lane and the log's thread.

| Options | Added p99 | |
| --- | --- | --- |
| None; early | 27.3; 25.4 | Each the first run on a new virtual machine |
| Touch; with early; with a scaling of 0.01 | 16.2; 16.5; 16.6 | |
| Touch, zeros, early; with 0.03 | 15.3; 15.3 | Zeros take 0.7 off the median |
| Touch, only the first compiler; with zeros and that compiler at `SCHED_IDLE` | 14.4; 12.6 | Dropped: a lane takes 40% more CPU |
| Touch, compilers at `SCHED_IDLE`; with zeros; with early too | 15.8; 15.6; 11.8 | Linux still picks them |
| The last, and the log's thread at `SCHED_BATCH` | 10.5 | Dropped untried under load: the compiler would starve, and only root can undo it |
| Touch, compilers at nice 19, with zeros; with early instead | 14.0; 13.1 | |
| Slice and a scaling of 0.03; with touch | 13.7; 13.6 | |
| Touch, zeros, slice | 14.0, 14.4 | |
| Touch, zeros, slice, early | 12.0, 12.6, 11.7 | 13.1 alone |
| The same with longer slices for the log and the compilers; without touch | 12.3; 13.7 | |
| The same with only the second compiler's thresholds lowered | 13.0 | |
| The same with the log's thread at `SCHED_BATCH` | 19.5 | It waits for the compiler instead |
| The same with compilers at **nice 5**; at nice 19 | 10.5; 10.0 | 5 leaves them a quarter of a busy core |

Compiling early costs a loaded node something. Added p99 of `sale.json` on the same three cores:

| Base | Before | All four and nice 5 | Without early |
| --- | --- | --- | --- |
| 4,000 | 273 | 84 | 71 |
| 7,000 | 283, 162 | 271, 177 | 177, 141 |

Beside those runs the quiet day gave 13.9 with early, 13.9 without, and 13.0 with a scaling of 0.3. We kept 0.3, on that weak
evidence. Under load it costs nothing that six pairs of clusters, side by side at 6,000, could show: 180, 79, 112, 101, 96 and 138 ms with it,
and 157, 77, 88, 122, 86 and 149 without. Scaling, slice and nice apply only to nodes of one or two cores.
Those pairs missed a cost: [a slower warm-up under load](warm-up.md#the-compilers-priority-022). So the compiler's priority is now lowered only after 30 s.

## Result

One cluster alone. The first six ran in turn on one machine, and the last was the first on another.

| | Added p50 / p99 (seconds stolen by the host) |
| --- | --- |
| Before (631b2f3) | 7.5 / 28.1 (6.9); 6.2 / 16.7 (0.3); 6.4 / 15.7 (0.8) |
| After (d074b9e) | 5.2 / 10.7 (0.4); 5.3 / 10.4 (1.2); 5.6 / 11.5 (1.9); and a **miss**, 7.1 / 22.4 (54) |

## What is left

- The miss wasn't traced. A busy host is the likely cause, but a new machine's first run was also the worst before.
- The compiler still holds up a lane for over 1 ms two or three times a second. Linux before 6.12 ignores the slice.
- The first young collection comes just after the run, and takes 48 to 62 ms on one core. One in 100 s is too rare for a p99.
- Up to four of a run's 6,000 checkouts show 0.3 to 4.6 s added, with no stall of that length on any lane. We didn't trace them, but
  that is about how many should have a call that outlasts its timeout, and so pause before they ask again.

# Tests on real processes that failed now and then

**The problem.** Two full runs failed, each in one test that asserted a state without waiting for it. In the second, a node showed a write's `NoSuchFileException` a moment before the lease's "is it mounted?".

**What found the rest.**

| Method | Result |
| --- | --- |
| Reading every test for assertions that hold only in time, and for calls that may rightly be refused | Such places in 15 classes, a browser test that had to land in a window of 20 s, and a race for ports |
| Running 14 unchanged classes at a load average of 45 to 75 on 16 CPUs | No failure, so load alone says little |
| The same load, and a random node frozen for 0.3 to 1.5 s every 2 to 8 s | Three classes failed, for causes that the reading had missed |

All three came from an election:

- `DamagedDataIT` assumed that a wiped node copies each shard. A new leader sends its log instead, so no checkpoint needs the history, and its damage rightly goes unreported. The first guess, that the copy was only late, was wrong. Forcing every copy then made the damaged start of the log needless, so the test now also damages a later record.
- `OperationsIT` expected a trace id that only the old leader had in memory. It now repeats its request, which tells the new one.
- `TakeOverIT` had `promote` end with "run the same command again", since a new leader compares the feeds anew. The test now does so. The command's 20 s stay, because an operator whose gateway is down needs its advice soon.

**Ports.** A block was checked and then left free until its nodes had started, and again while a node was down. Six classes run side by side. A process now holds its blocks' numbers in UDP until it ends, which leaves the TCP ports free, and needs no lock file or cleaning up.

**Rejected.** Rerunning failed tests would also hide the product's own races.

**Left.** `BenchIT`, `ReshapeIT`, the demo and the black-box check have limits on the share of work that is accepted, so a machine that stalls for seconds can still fail them.

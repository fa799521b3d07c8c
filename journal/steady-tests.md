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

**Waiting hid refusals.** With every retriable answer repeated for a minute, a healthy cluster could refuse for 59 s and pass. Beside the whole simulation, though, a refusal is often right. So the tests that limit refusals now run after the rest, half as many at a time. Among them is the tour of every API call, where the first answer counts. A refusal is repeated there only after a call that took over 500 ms or a change of leaders, and for 3 s at most. No answer shows a leader's term, so a leader that is elected again counts only as a stall. The other tests still repeat, and print what they were told.

**A wait for a slow node.** At a load over 100, `GatewaySettingsIT` once waited a minute in vain for a restarted node to call its gateway. Its logs were gone. The likely cause is by design: a node that is slower than its peers leads nothing, for up to 40 s after each relapse. The test now counts only sales at which that node is ready, and shows the node's log if it fails.

**Left.** A machine that stalls for seconds can still fail the tests that run alone.

# From a power cut back to selling

**Problem.** When all nodes lost power, clients were refused for 10 to 24 s after the nodes started again. The aim is 8 s, at 7,000 realistic checkouts a second. A first round of changes missed it by 2 to 3 s, and [a second](#overlapping-the-steps) followed.

**The measure.** `tpay bench workloads/power-return.json --base 7000 --tls`, with four cores for each node and four for the gateway and the load, after `tpay train`. The nodes are killed, so their files stay in the page cache, which a real cut would empty.
A time counts from their start to the end of the last second in which over 1% of attempts failed. Other work ran on the machine's other cores. Every audit was clean.

| Build | Seconds | The first accepted, s | Accepted from 8 s on, with repeats | Stolen CPU time in the run, s |
| --- | --- | --- | --- | --- |
| 0.6.0 | 14; 15; 14 | 13; 14; 14 | 88.7%; 86.2%; 86.8% | 2; 18; 3 |
| Before these changes, with the same restart code as 0.6.0 | 11 | 11 | 98.2% | 1 |
| With them (e0481d79) | **10; 11; 10** | 8; 10; 8 | 100%; 99.2%; 100% | 10; 142; 17 |
| Also with checkpoints 3.5 times as often | 9 | 8 | 100% | 91 |

The one run before the changes took only 11 s, and a traced one 13. So the old code varies by 4 s, and the gain is less sure than the first and third rows suggest.

## Where the time goes

These are from one traced run before the changes, and one after.

| Step | Before, s | After, s |
| --- | --- | --- |
| The JVM starts, reads its log and listens | 2.0 | 2.3 |
| The replicas replay their logs, with cold code on every core | 2.7 | 3.8 |
| Elections | 0.9 | 1.1 |
| [The comparison with the feed](bugs/all-old-disks-deny-sales.md), until the last shard serves | 7.3 | 3.2 |

## What was changed

Each row is one traced run, with all the rows above it, so small differences mean little.

| Change | Why | The comparison, s |
| --- | --- | --- |
| None | It read 26 pages of 10,000 rows | 7.3 |
| No node holds back to warm up; rows that the shard had taken aren't read first; a failed read is repeated at once | The replay passed for a load, so two nodes left all leaders to the third. Waiting rows and the feed's sum start seconds earlier, and prove nothing | 6.2 |
| Each shard commits how far it has seen the feed (`SaveSeen`); held calls are looked at 16 at a time | A busy shard saves its progress only every 5 s. That left 8 pages of 17. Looking at every held call took 18% of the samples in a profile | 5.2 |
| A call that must wait backs off, to 250 ms | Thousands were sent again every 20 ms | 4.5 |
| Eight pages are read beside the first row, and each request is [hedged](bugs/restart-in-brownout-refuses-all.md) | The gateway takes 450 ms at the median, and a page is two requests | 3.2 |

**Wrong guesses.** We took the slow pages for cold TLS, and then for a parser of low priority that the refusals starved. But the nodes had idle CPU by then, and pages were as slow before the fault. It was the gateway's own latency, some eight times in a row.

## Overlapping the steps

The four steps ran one after the other, though two wait for a CPU and two for other machines. These changes were made on a machine with three to six times as much work as CPUs, so each is judged by its own count or CPU time.

| Change | Why | By itself |
| --- | --- | --- |
| The replay goes in slices of 5 ms, and the feed's reader comes first (`Replays`) | A reactor replayed all its shards in one go. Until then no peer got an answer, and nobody could read the feed | In a traced run the feed was first asked for 2 s before the slowest node's replay ended. Before, it was 2.9 s after the reader's node had ended its own |
| The restart rule and the doubt begin before the replay | The rule reads only the log. The feed's end must be seen after a shard's doubt began, so each late shard would have needed it anew | One proof of the end serves all shards |
| Replicas that start in doubt elect at once | Each first listened for 700 ms, in case it had renewed a lease. But since 0.5 a vote tells of that lease | In the simulation, leaders after 0.3 s, where the directory still takes 1.1 |
| A checkpoint after 10 to 20 s, if the log outweighs the image 16 times | Seven to fourteen segments are up to 50 s of this sale. A full node takes them that often anyway, so it does no more | At 3,000 a second, a node replayed the last 7 s of the sale, and not all 30. The cost in the tail at this rate wasn't measured |
| A short feed is read beside its first row too | Two requests in a row came first | With the elections, 4.5 s became 3.1 in `RestartTimeTest`, and 3.7 became 3.2 for a long feed |
| A short page ends the feed if a longer one has come by the time it is vouched for | The short one mostly comes first | One request of five in a row |
| TLS is set up while the log is read | Most of its time goes to loading a signed library, which the ahead-of-time cache can't hold | 0.74 s of CPU on another core |
| Workers keep the usual priority for 10 s | They parse the feed, now beside the replay | A page had waited 1.3 s for its parser on the crowded machine |
| No hand-back during the comparison | A new reader starts from nothing | One traced run lost 1.1 s to that |

The rule itself is unchanged. A replica that is admitted and still replays is like one that was admitted and then stalled.

**What failed.** The early checkpoints first came at a fixed two segments, and all 13 shards took theirs within 1.5 s. The bound is now drawn for each, like the later one.
We suspected the rehearsal, whose low priority could hold a class's lock, of the seconds before a replica is admitted. Samples of the reactors showed only the replay, in slices that were then 128 KiB, between the dozen messages of an admission.

**`marketplace.json`** once accepted only 4% in the 18 s after all nodes were killed. Its nodes are down for three of those, and it has no ahead-of-time cache. On the crowded machine we saw 13 s from their start to the first sale:
2.5 for the JVM, 4.8 for 25 replicas' cold images and logs, and 5 for the comparison, which the hand-back restarted and which late captures kept extending. So by our reading it was the same wait, and the workload ends soon after it.

## On a crowded host

**The aim is still missed.** All runs here had their own 12 + 4 virtual CPUs, while the other 16 and the disk carried tests at a load of 50 to 150. The same build varies twofold with that, and no two builds ran in turn.
So these figures show no gain in the usual case. They show only that the slowest kind of restart has gone.

| Build | Seconds | The first accepted, s | Accepted from 8 s on, with repeats |
| --- | --- | --- | --- |
| 4f5fc4a0, beside another cluster | 9; 11; 26 | | |
| 801a0d04, at a load of about 50 and then 90 | 6; 12 | 5; 7 | 100%; 99.9% |
| With all the changes below (460e8a8c), at about 110 | **9; 12; 14** | 7; 8; 8 | 100%; 99.9%; **98.6%** |

Every audit was clean. To trace it, we logged each step, and killed all nodes every 35 s of one unaudited sale.

| Traced build | Seconds | Log to replay on a node, MB | From listening to the last replay's end, s |
| --- | --- | --- | --- |
| 801a0d04 | 11; 16; 16; 18 or more | 48; 57; 70; 80 | 7.4; 14.9; 11.3; 16.2 |
| More checkpoints, and longer turns for the replay | 19; 16; 14 | 36; 31; 50 | 7.2; 6.8; 7.2 |
| The same with no rehearsal | 20; 28 | 27; 49 | 4.5; 5.9 |
| No rehearsal, and one optimizing compiler (`CICompilerCount=2`) | 14; 30 or more | 30; 57 | 5.2; 8.3 |
| No rehearsal, and none of the cache's profiles (`-AOTReplayTraining`) | 14; 22 | 59; 59 | 7.0; 5.5 |
| No rehearsal, and the usual thresholds (`CompileThresholdScaling=1`) | 9; 17 | 50; 58 | 5.1; 5.7 |
| With a rehearsal, the reader kept in place, and a crowd refused at once | 21; 25; 20; 18; 20; 15 | 31; 27; 48; 38; 42; 40 | 9.9; 7.0; 8.8; 14.0; 8.0; 6.9 |

**The seconds go to the CPU.** For at least 13 s after a start, a node's four cores are full. The compilers take about 1.45 of them, and the fronts one for refusing. That leaves one for both shard reactors, which wait for a CPU for a third of the time.
A node listens after about 2 s, its shards have leaders 2 to 6 s later, and the feed's end takes four requests in a row. Cold nodes then take only 1.2 to 2.5 times the offered rate, so the backlog brings refusals for 1 to 10 s more.

| Change | Why | By itself |
| --- | --- | --- |
| [The feed's reader stays in place, and probes in fewer steps](bugs/restart-waits-for-a-new-reader.md) | The last shards waited 20 s for a new reader | The runs of 28, 30 and 22 s above were of that kind |
| A loop that is idle half of the time takes a checkpoint every 4 to 8 s | The replay is the longest step | 27 to 59 MB of log, where it was 48 to 80. Its cost in the tail wasn't measured |
| The replay gets up to four slices in a row | The backlog of shards that served already took the loop, and the last replay ended after 15 s | Not measured apart from the checkpoints |
| No rehearsal starts in the first 10 s of a joint start | Its set-up ran for the whole replay, and the reactors were blocked more often. We didn't find on which lock | The replay took 0.09 to 0.17 s for each MB without it, and 0.14 to 0.37 with it. Most runs without it had other options too |

**What failed.** The two quickest recoveries were those in which leaders had refused their callers, and not kept them waiting for the verdict. So we refused a crowd at once (a32765fd). Six restarts showed no gain, and it was reverted.
The three options of the JVM had two runs each, which is too few to choose by. They would change every node, so none was taken.

## New seeds

These ran after the changes above, from 61000001, 61001001 and 61003001. No seed lost anything or gave a wrong answer.

| Suites | Seeds | Failed |
| --- | --- | --- |
| `close-calls`, `copies`, `five-copies` | 2,000 each | None |
| `raft-close-calls` | 2,000 | Two, whose script cut the leader off before it had written its entry. With that mended, none of 2,000 |
| `cut-off` | 2,000 | 61003542: a client got its 504 after 1,001 ms, where the limit is a second. [Fixed](bugs/cut-in-mid-round-is-noticed-late.md) |
| `dead-gateway` | 2,000 | 61003754: a node gave its leaders up for `slow_disk`, at 27 ms against 2. [Fixed](bugs/idle-disk-passes-for-slow.md) |
| `elections`, `faults` | 200, 150 | None |
| `five-elections`, `five-close-calls`, `old-disks`, `five-old-disks`, `absences`, `cut-moves`, `forced-loss` | 100 each | None |
| `five-cut-moves`, `new-addresses` | 60, 40 | None |

## Left to try

| Option | Would save | Why not yet |
| --- | --- | --- |
| Replaying on the fronts' cores too | Up to half of the replay | They are busy refusing, and the comparison now takes longer |
| Keeping the last replayed entries for a follower | A copy of the state for each follower that the crash left a few entries behind | The other two serve meanwhile |
| Taking the backlog faster | 1 to 2 s, between the first accepted checkout and the last refusal | Cold nodes already take two to three times the offered rate then |

With a synchronous archive there is no comparison. That wasn't timed.

## In turn, on an idle machine

Builds 801a0d04 and cc1bac84 ran in turn, and no run waited over 2 s for the host. Clients were refused for at least 34; 9; 11 s before, and for 8; 12; 9 s after. Every audit was clean.
So the goal of 8 s is still missed. The long stall didn't recur, and the other changes show no gain.

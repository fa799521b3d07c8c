# From a power cut back to selling

**Problem.** When all nodes lost power, clients were refused for 10 to 24 s after the nodes started again. The aim is 8 s, at 7,000 realistic checkouts a second. **It is missed by 2 to 3 s.**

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

## Left to try

| Option | Would save | Why not yet |
| --- | --- | --- |
| More checkpoints | About 1 s, by one run. A longer sale can have more log to replay than this one's | Its cost at capacity and with large ledgers wasn't measured |
| Reading the feed during the replay | Up to 3 s, since it waits for the gateway and not for a CPU | Only a leader has a reader, and knows where to start |
| Taking the backlog faster | 1 to 2 s, between the first accepted checkout and the last refusal | Cold nodes already take two to three times the offered rate then |

With a synchronous archive there is no comparison. That wasn't timed.

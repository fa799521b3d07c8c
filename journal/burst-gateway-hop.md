# Why a burst's slowest checkouts waited in the gateway's hop

**Problem.** [On separate machines](where-the-time-goes.md), the slowest checkouts of the opening's burst spent half of their time on the way to the gateway and back, with and without [dialling ahead](dialling-ahead.md).
The suspects were new connections, the node's own queues, and the simulated gateway.

**Finding: it is the simulated gateway's cold code.** The product wasn't changed.

One run played the same burst twice, from 112 to 4,480 realistic orders a second within 2 s. Between them were 47 quiet seconds, so the node had closed its spare connections, and had to open them again.
A throwaway build timed each call's waits inside [the one leading node](front-costs.md#method). A separate program asked the gateway's `/healthz` 75 times a second over three old connections, so its times have nothing of the node in them.

| In ms, over a burst's first six seconds | The first burst | The second |
| --- | --- | --- |
| The gateway's hop, typical / slowest 1%, over eight seconds | 52 / **434** | 7 / **21** |
| All that was added to the slowest 1% | 562 | 57 |
| The outside probe: the mean of its worst two seconds, and its longest | 36 and **520** | 2 and 26 |
| From the shard reactor to the front: the longest | 10 | 11 |
| From the front to the shard reactor: the longest | 11 | 12 |
| Connections opened, and the longest handshake | 19, and 276 | 14, and 12 |
| Calls that waited for a connection, and the longest wait | 4%, and 89 | None |

The node's queues were alike in both bursts, and new connections cost nothing when the gateway was warm. The few calls that waited for one did so because the gateway was slow to shake hands too.

**Limits.** It is one run, and the slowest 1% are three traced checkouts. The gateway shared three CPUs with the load and two cold followers, which makes its first burst worse than on a machine of its own.
That a second burst is clean doesn't depend on that. In [the opening on one machine](the-opening.md), whose one gateway had first served 40 s at 1,000 a second, the hop was a fifth of the slowest time.
So a run with many gateway processes should give each of them a warm-up before its burst counts.

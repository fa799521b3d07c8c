# How often a front reads

**Problem.** A full reactor misses its ticks, and so gathers larger batches by itself. But a front is never the full one. It went on reading some 25 sockets every 3 ms, while the rest of its node lacked the CPU.

**Choice.** A front reads once for each tick of its shard reactor, and at least every 12 ms (`ReadPace`). Nothing changes while the shard reactor's ticks are under 2 ms late, or on a node with a single core.

The runs are those of [the front's costs](front-costs.md#method), but the options took turns of 0.2 s in a random order, 59 to 145 times each. Figures are µs of a thread for a checkout, against the turns without the option.
After ± comes twice the standard error. Six turns of a second each had told nothing, since this machine's speed moves by more than these gains.

## The price of a tick

At 5,500 a second the front took 93, and the shard reactor was two thirds busy. The waits are reckoned, for a checkout's whole way.

| At any load | The front | The shard reactor | A checkout waits longer by |
| --- | --- | --- | --- |
| No wake-up between ticks, so gateway calls wait for the next | −2.8 ± 2.6 | −0.7 ± 3.0 | 4 ms |
| Gateways' sockets are read at every third tick | −6.0 ± 2.3 | −2.2 ± 2.9 | 6 ms |
| All sockets are read at every second tick, and no wake-up between ticks | −12.0 ± 2.0 | −4.9 ± 2.5 | 10 ms |

None is worth its wait on a node with room, so none was committed. [An earlier trial](front-cpu.md#what-failed) of the second kind is in the history.

## When to read less

Here a busy loop took a share of the shard reactor's CPU, in place of the followers' work that this node lacked. At 7,500 a second its ticks were then 5 to 9 ms apart, and the front took 75.

| The front waits | Its ticks that read | The front |
| --- | --- | --- |
| For half of the time since the shard reactor last rested (42ea411de, replaced in abb5bd41a) | 66% | −4.1 ± 2.2 |
| **For the shard reactor's next tick** | 50% | **−5.7 ± 1.7** |
| For four times the mean lateness of those ticks | 39% | −8.9 ± 1.8 |
| Always for 12 ms, which bounds them all | 32% | −8.6 ± 2.2 |

The first lost because even a full reactor often finds its queue empty for a moment. The third saves more, but it holds work back from a shard reactor that is ready for it, and needs a gain and an average to be tuned.

**We expected 30 µs.** The front took 444 ms a second at 2,750 checkouts and 540 at 5,500, which looked like a fixed cost of 1 ms for each tick. But leaving out two reads of three saves only 9.
Writes and wake-ups remain, and so do the acknowledgements, in part: with the gateways read at every third tick, the node sent a third fewer. Holding gateway calls back too, while the shard reactor was behind, gained nothing more (−2.8 beside −2.9).

## The chosen rule by itself

| Run | The front | The shard reactor | Audit |
| --- | --- | --- | --- |
| 8,500 a second, with the shard reactor 81% busy | −5.0 ± 1.2, from 70 | −2.3 ± 1.4, from 95 | None |
| 6,500, and 66% busy, in 16 turns of 6 s | −3.0, from 80 | −0.9, from 102 | Clean |
| 7,000, and 64% busy, likewise, on a very busy host | −1.7, from 71 | −0.4, from 92 | Clean |
| One seller in three carts of four, at 8,500 | −0.8 ± 2.7, from 56 | −0.1 ± 3.2 | Clean |
| Carts of 30 and 50, at 1,400 | −9 ± 18, from 334 | +7 ± 30 | Clean |

The last two ran on that very busy host too, and accepted only 72% and 85% over the whole run. Their figures are for an offered checkout, and **show no gain.** A quiet node has no ticks, and so never runs this code.

**What it adds to the wait is unsettled.** While the shard reactor is behind, each of a checkout's four reads may come up to 9 ms later, though its work would have queued for a part of that. These are the turns' typical added times, in ms.

| Run | Without the rule | With it |
| --- | --- | --- |
| 7,000, in turns of 9 s. Its first two met cold tools | 58; 48; 43; 33 | 90; 48; 50; 33 |
| 6,500, where the host took a tenth of the CPU | 39; 50; 40; 64; 111; 44; 61; 68 | 90; 47; 42; 42; 54; 43; 86; 103 |
| 7,000, on the very busy host: the mean of eight | 302 | 326 |

The turns differ far more among themselves, but each run's mean is a little higher with the rule. **It wasn't run on three nodes of two cores,** for want of CPUs, so what it adds to their capacity is only reckoned, at 2 to 3%.

**Tests.** `ReadPaceTest`, and `ReactorIoTest`, which counts real reads. The simulation has no sockets, and so doesn't cover it.

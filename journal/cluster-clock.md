# The time of day

**Problem.** A leader stamps each entry with its clock, and a shard's time never goes back. Five seconds of a clock that was
30 days ahead voided holds, stopped a schedule for a month and misdated every later sale.

| Option | Outcome |
| --- | --- |
| Followers refuse an entry whose time is far from theirs | Not built. A follower with the wrong clock would refuse good entries, and the leader's own timers would have fired already |
| Compare clocks with peers, and step down | Not enough. It takes a second or more, and one entry does the harm |
| Limit how far a shard's time may move in one entry | Not built. After a real outage of a day, time must move by a day |
| Never read the system's clock directly: the steady clock plus an offset that peers have confirmed | Chosen. A jump isn't seen for even one entry, and the rules, timers and signatures all get the same time with no change of their own |

The offset follows the system's clock in steps of up to 2 s, and further only if most of all the members' clocks have gone there and
[stayed for 60 s](bugs/most-clocks-jump-and-time-stays-ahead.md). [Silent members count against it](bugs/minority-clock-releases-funds.md). A node whose
clock disagrees still [gives up its leaders](node-health.md): its certificates' checks and its log use the system's clock,
and it should be noticed.

A starting node has no earlier time to go by. It takes no part in consensus until a majority agrees, or a running peer
has told it the time, which is one round trip. With neither it takes the earliest clock after 60 s,
since a shard ignores a time in its past but never forgets one in the future.

The tolerance is 2 s because a reading is known only to half its round trip, and round trips reach seconds under
overload. Two nodes in service can thus differ by about 5 s at worst.

**What this left.** If most clocks were wrong in the same way for a minute, they were believed. That can't be told from a correction.

## A witness for large steps

That was true only among the nodes. The gateway is another machine, and nearly every HTTP server dates its answers.

| Option | Outcome |
| --- | --- |
| Never follow a large step | Rejected before: after every machine was suspended, keys would look younger than they are. That objection is met by ageing keys by the later of the two times, while releases and timeouts go by the cluster's own |
| Always take the gateway's time | Not built. One adapter's wrong clock is likelier than three nodes', and it would then misdate everything |
| Read `Date` from every answer | Written first, and dropped. It put a test on each call's path, and at a cold start nothing calls the gateway before a leader is elected. A node now asks by itself, every 10 s, and only while it is in doubt |
| Follow a step of over 5 minutes only if the gateway or an operator agrees | Chosen. The 60 s wait stays, since an adapter may share a machine with a node |

A cold start has no earlier offset, so each node saves the time once a minute. That third fact settles a quarrel between the clocks and the gateway: a time before the last run is wrong,
and of two later ones the earlier does less harm. A start within 5 minutes of the last run asks nobody and waits for nothing.
The first version believed the clocks whenever it heard no `Date`. It passed in the simulation, and on real processes a cold start 30 days ahead voided every hold.
The first guess, that the one request had been lost, was wrong: that test's adapter sends no `Date` at all. A limit of two weeks came next, so that a test cluster which was off for some days would need no operator.
That left the same harm for smaller errors, so any start that is far from the last run now [waits for a witness](bugs/wrong-clocks-are-believed.md).

**What is left.** Clocks that go wrong together with the gateway's are believed. Clocks that restart from the time of the last run, as on a machine with no clock battery, are [held against the gateway's](bugs/clocks-that-stood-still-are-believed.md) since 0.8.

# Timing the other calls

**Problem.** Only the checkout had been timed on real processes. Nobody knew which other call was slow, or which could hold payments up.

**Method.** `CORES=1 scripts/finance-drill.sh calls 2` sells for a minute at 8,000 a second on three nodes of one core, which leaves 220 to 250 MB of history and over 330,000 accounts. It adds 20,000 sales by one seller to one shopper.
It then makes each call 21 times in turn, or 42 for a hold, and waits for its end. The gateway answers in 1 to 2 ms. For each read it also times checkouts, one after another, while 64 clients repeat that read for 1.5 s.
A number in a write's name is its order's legs. `busy-0` has over 1,000 refunds, and `sold-50-0` has 50 refunded legs. Times are the median and the slowest in ms, from one run of each build.

| Call | Alone, cba98e11 | Alone, fa3f1417 | A checkout beside it, cba98e11 | The same, fa3f1417 |
| --- | --- | --- | --- | --- |
| Nothing | 1505 | 1502 | 23.7 / 32 | 21.8 / 34 |
| A checkout of 1 | 10.7 / 14 | 7.9 / 19 |  |  |
| A release in 1 | 2.6 / 15 | 2.3 / 10 |  |  |
| A refund in 1 | 6.0 / 13 | 4.8 / 19 |  |  |
| A full refund of 1 | 5.5 / 18 | 5.6 / 21 |  |  |
| A hold of 1 | 5.1 / 11 | 4.9 / 12 |  |  |
| A capture of 1 | 5.3 / 11 | 5.5 / 11 |  |  |
| A leg's capture in 1 | 6.5 / 18 | 7.0 / 12 |  |  |
| A checkout of 50 | 13.8 / 19 | 11.8 / 16 |  |  |
| A release in 50 | 2.5 / 8 | 1.4 / 7 |  |  |
| A refund in 50 | 6.4 / 14 | 4.5 / 9 |  |  |
| A full refund of 50 | 23.2 / 46 | 15.7 / 36 |  |  |
| A hold of 50 | 4.1 / 13 | 3.8 / 25 |  |  |
| A capture of 50 | 7.8 / 17 | 6.8 / 13 |  |  |
| A leg's capture in 50 | 7.5 / 17 | 6.5 / 13 |  |  |
| A payout | 3.9 / 9 | 3.9 / 10 |  |  |
| A payout after 1000 | 4.1 / 10 | 3.1 / 7 |  |  |
| A refund after 1000 | 4.4 / 8 | 16.9 / 20 |  |  |
| `checkouts/busy-1` | 0.9 / 4 | 1.9 / 8 | 9.1 / 48 | 20.9 / 71 |
| `checkouts/sold-50-0` | 1.0 / 9 | 7.1 / 9 | 16.7 / 27 | 24.3 / 33 |
| `checkouts/sold-50-0/timeline` | 11.3 / 24 | 11.5 / 72 | 21.5 / 43 | 20.1 / 42 |
| `checkouts/busy-1/entries` | 10.1 / 39 | 11.4 / 43 | 24.5 / 52 | 17.6 / 28 |
| `checkouts/sold-50-0/entries` | 16.9 / 40 | 10.4 / 38 | 128.8 / 347 | 35.6 / 72 |
| `checkouts/busy-0/entries` | 28.0 / 41 | 30.0 / 42 | 118.2 / 281 | 38.6 / 75 |
| `checkouts/busy-0/refunds?limit=1000` | 14.3 / 74 | 11.9 / 58 | 189.6 / 390 | 24.9 / 71 |
| `sellers/busy/balances` | 0.9 / 8 | 0.6 / 5 | 11.4 / 33 | 9.8 / 31 |
| `sellers/busy/payouts?limit=1000` | 9.2 / 26 | 7.6 / 19 | 43.7 / 172 | 33.1 / 110 |
| `sellers/busy/statement?currency=USD&limit=10` | 1.6 / 13 | 6.2 / 11 | 19.6 / 37 | 12.8 / 48 |
| `sellers/busy/statement?currency=USD&limit=1000` | 9.4 / 16 | 7.5 / 12 | 76.1 / 122 | 46.2 / 74 |
| `sellers?limit=1000` | 4.9 / 19 | 2.3 / 11 | 28.2 / 63 | 22.4 / 62 |
| `debts` | 64.0 / 233 | 44.9 / 144 | 164.3 / 308 | 15.4 / 61 |
| `journal?limit=10` | 2.7 / 30 | 2.1 / 26 | 16.0 / 35 | 13.1 / 32 |
| `journal?limit=10000` | 45.3 / 159 | 43.3 / 171 | 8.3 / 223 | 8.8 / 114 |
| `events?limit=10` | 3.9 / 23 | 2.7 / 32 | 11.8 / 91 | 12.0 / 36 |
| `events?limit=1000` | 12.2 / 42 | 10.7 / 26 | 7.9 / 99 | 10.4 / 339 |
| `search/checkouts?shopper=nobody` | 4.0 / 29 | 2.1 / 22 | 87.1 / 121 | 23.6 / 34 |
| `search/checkouts?shopper=regular&limit=1000` | 43.4 / 85 | 38.1 / 70 | 88.3 / 227 | 88.0 / 164 |
| `recent-checkouts?limit=50` | 4.3 / 23 | 3.2 / 35 | 105.6 / 149 | 27.7 / 72 |
| `trial-balance` | 8.2 / 12 | 9.1 / 14 | 26.8 / 37 | 24.0 / 31 |
| `ledger-summary?from=2020-01-01&to=2099-12-31` | 12.3 / 25 | 11.2 / 24 | 39.9 / 105 | 36.3 / 61 |
| `payout-run-preview?currency=USD` | 115.9 / 252 | 111.9 / 251 | 542.2 / 1032 | 89.8 / 157 |
| `reconciliation` | 5.4 / 46 | 4.3 / 46 | 33.7 / 56 | 27.7 / 40 |
| `overview` | 0.3 / 1074 | 0.4 / 1047 | 6.9 / 18 | 5.8 / 17 |
| `backup/1/history?from=14` | 7.5 / 32 | 5.3 / 18 | 22.9 / 114 | 27.6 / 98 |
| A verification | 6802 | 5228 | 13.5 / 56 | 9.3 / 50 |
| A payout run | 18466 | 12968 | 6.9 / 127 | 6.8 / 79 |

**What it showed.** No call is slow by itself. The worst was what some reads did to others: beside 64 of them a checkout took 90 to 540 ms. They were outside [the readers' budget](read-budget.md), or
reserved only the rows that they return, where a list of debts goes through every account to return none.

**Choice.** A read that searches reserves as much as the longest list, so a reactor runs four at a time. `verify` pauses for longer while its shard's commits are slow, which this drill is too quiet to show.
Backups stay outside the budget, since 64 readers of a history cost a checkout about as much as 64 readers of one large order. Webhooks already yield to slow commits, and weren't timed.

A budget of CPU time at the leader would also bound what readers at many nodes take from a busy one. It wasn't built, so four previews or long searches on each reactor still bring a checkout to 90 ms.

**Not measured.** The ledger's summary reads two stored standings on each shard, so the number of entries shouldn't matter to it. But this history spans minutes, and a period with entries from before 0.5 is summed by reading them.
The overview's first answer takes a second, since a rate needs two readings that far apart.

**The reads of 0.7** were timed in one more run of that drill, with 244 MB of history. None stands out, so none was changed. The worst is still a payout run's preview, with 95 / 190 ms for a checkout beside it.

| Call | Alone | A checkout beside it |
| --- | --- | --- |
| `checkouts/busy-1/refund-preview` | 4.2 / 8 | 16.1 / 28 |
| `waiting-checkouts?limit=50` | 28.0 / 49 | 17.9 / 40 |
| `approvals`, with none waiting | 0.5 / 7 | 13.0 / 24 |
| `overview/history` | 5.7 / 39 | 34.2 / 108 |

## The commands

A short command is the slowest call of all, since it starts a JVM. These are medians and ranges of seven runs of each build in turn, in seconds, against `tpay up` on a busy shared machine.

| Command | Before | After | CPU before | CPU after |
| --- | --- | --- | --- | --- |
| `balance` | 1.44 (1.25 to 1.93) | 0.89 (0.75 to 1.37) | 1.67 | 1.41 |
| `checkout get` | 1.38 (1.34 to 2.12) | 0.96 (0.81 to 1.42) | 1.74 | 1.63 |
| `cluster status` | 1.44 (1.23 to 1.91) | 0.97 (0.84 to 1.23) | 1.73 | 1.57 |
| `keys list` | 1.41 (1.17 to 1.77) | 0.99 (0.80 to 1.30) | 1.76 | 1.55 |

Two things changed, and weren't timed apart. Checking an IPv4 address had loaded Netty, and so Logback and an XML parser. And the HTTP client is now shut down before the exit, where the JVM had waited for its thread.

What is left is loading picocli, TLS and Jackson. An ahead-of-time cache for commands took 35 to 45% off their CPU in single runs before these changes. It wasn't built, since `train` would have to run commands against a cluster.

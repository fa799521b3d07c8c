# Looking at a running cluster without slowing it

The console has to show the whole cluster from any node, at 1,000 nodes, and why one checkout is stuck. The checkout's
path had no CPU or bytes to spare. Only the chosen designs were built; the others below were ruled out by argument.

## Gathering: a tree, on demand

| Option | Why not |
| --- | --- |
| Add the figures to each node's reports to the directory | Every node pays all day for a page that is seldom open. The overview would also fail with the directory, which is when it is wanted |
| The asked node calls all the others | 999 connections and answers on one event loop, every second |
| The browser calls every node | It may reach only a load balancer, and the page would need to allow other origins |

So the asked node deals the members into 16 branches, and each branch's first node does the same and merges the answers.
In `SurveyTest`, at 1,000 nodes, a survey takes 1,998 packets and six hops, and no node sends more than 17.

A tree's weakness is that a dead inner node hides those below it: 62 others, for a child of the root. Retrying around it
would double the wait. Instead the nodes that were silent last time are dealt last, which makes them leaves. The second
survey then finds all 999, and with a third of the nodes dead the third survey finds all the living. Each answer names
the nodes that it leaves out.

Summed counters can't give rates, since the sum drops whenever a node restarts or is missed. Each node therefore keeps the
readings that it took for the last few surveys and reports its own rates. The price is that the first overview after a
pause needs two surveys, a second apart.

## The timeline: no new bytes

A checkout already stores each operation's state, attempt and gateway id. What explains a stuck one (what the last request
met, and what comes next) is only of use while the call is open, so it stays in the leader's memory. Finished operations
have no times as a result, and the timeline follows the saga's order.

The first draft found stuck checkouts by walking all the open ones. Then open checkouts were packed into bytes, and that
walk would have unpacked up to 100,000 on an event loop in the middle of a brownout. It now walks the leader's open
calls, and unpacks only those that it shows and those on a second attempt. A compensating checkout that waits only for the
ledger has no open call, so no checkout with an unposted entry is packed.

The walk is still linear. With 11,918 checkouts and 47,672 calls open on three nodes, the list took 110 ms at the median
of 15 requests, against 17 ms with none open. The 32-core machine was shared and had a load average of 170, so these are
upper bounds at best. It wasn't measured at the sale's rate.

## Re-drive

A re-drive that started a second chain of requests for a call would break the reasoning about forgotten keys, which
assumes one request at a time. So it only ends a pause, and the usual code decides whether to send, search or poll. The
`console` suite of the simulation re-drives every open checkout about five times a second through every fault, beside the
payment checks.

That suite's first version failed at seed 24: the overview showed an open checkout after all were final. The answer was
630 ms old, within the second for which an overview is reused. The check now lets that time pass first.

The suite also caught a later change. Captures that succeed came to be held back and committed together, and the timeline
showed them as open with nobody working on them. The first fix showed any call that the driver didn't know as being saved,
which hid exactly what the check looks for. The driver now keeps a held success until it is committed.

## Lists that page

A review of 0.2.2 found lists that stopped at 25 or 50 rows, in no useful order.

| List | Chosen | What lost |
| --- | --- | --- |
| Breaks and late facts, newest first | A merge of the shards by time. The cursor has each shard's last number | A time as the cursor needs a binary search of each history, which has gaps after a split. Sorting in the browser means reading them all |
| The stuck | The cursor is the last row's time and id | An offset skips rows as earlier ones finish, and makes each shard send offset + limit |
| Sellers | The scan that finds debts, with no filter | An order by name needs an index that every new account pays for |
| Whom a run left out | A trail in the history, written only for those sellers | Working it out afterwards costs a look-up for each account, and can't tell who was held then |

The first cursor of the stuck used the checkout's stored wait, and gave the same page for ever. A shard sorts by its calls in
flight, and a capture that is sent early is stored with an earlier time than it has there. Unpacking every stuck checkout would
hold the reactor up in a brownout, so the shard now sends the time that it sorted by.

One error at a quiet gateway was 0.24 failures a second of 0.47 calls, and so "degraded". A share now counts only above 2
failures a second, or with unknown outcomes that are several or old.

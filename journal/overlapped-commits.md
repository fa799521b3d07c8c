# Three commits in a row, not five

## The problem

With 30 ms between nodes, 0.2.2 added about 350 ms to a checkout at p99. Five commits ran one after another: the order, the
authorization's outcome, the captures' outcomes, the ledger's postings and their acknowledgement. Two of them record nothing
that can't be learned again, yet the next step waited for each.

The floor is five round trips, 150 ms: forward and answer, commit the order, commit the captures with the outbox, reach the
ledger and hear back, and commit there. The outbox can't leave sooner, since a cancel may still win until that commit.

## What each change gained

`scripts/simulate.sh far-apart --seeds 5` runs 1,500 four-leg checkouts at 300 a second on three nodes, in virtual time. The
figures are ms added, the mean of five seeds. They include each seed's own latency, of up to 5 ms a hop, on all hops, so they
lie above the floor. Each change was switched off by a one-line edit.

| | One round in flight, p50 / p99 | Rounds that overlap, p50 / p99 |
| --- | --- | --- |
| Neither | 296 / 330 | 239 / 275 |
| Early completions (1b8e562) | 250 / 290 | 205 / 239 |
| Early captures (40b4aa1) | 249 / 287 | 205 / 241 |
| Both | 202 / 240 | 171 / 206 |
| Both, and 8 outbox batches in flight to a ledger shard, not 3 | | 166 / 192 |
| The same with 16 | | 166 / 189 |

The window of 3 had been enough for a shard that committed once a round trip. It is now 8 only where there are few ledger
shards, since on a large cluster the number of batches is what costs. The number of commands is unchanged. The leader does one
more look-up of the checkout and keeps one small record for it; that cost wasn't measured.

**Where it stands in 0.7.** `far-apart.json` at 500 still misses its 200 ms. In three runs cut to 60 s, in turn, 0.6.0 added 219, 243 and 234 ms at p99, and
43fedfcf 211, 231 and 231. With the fourth commit back, the floor is six round trips, or 180 ms. The hop report shows no one place to mend: each commit
takes 34 ms and is waited for 1.3, and the outbox takes 3. One round trip could go if the client's node learned of the last commit from its own replica,
since with three replicas a follower that has the entry and the leader's word that it is durable is part of a majority. That wasn't built.

**The outbox's window was the one place after all.** It hardly shows in a mean, so we had missed it. Some twenty commits come before a batch is answered, and six ledger shards had a window of 4 each.
It is now four times as wide while the shard's rounds overlap, which they do only far apart and with CPU to spare. In the simulation, with six ledger shards, in ms added at p50 / p99:

| | Seed 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Before | 200 / 230 | 197 / 227 | 213 / 248 | 207 / 240 |
| **The wider window** | 197 / 204 | 194 / 201 | 209 / 247 | 203 / 218 |
| Twice as wide again, and rounds 2 ms apart in place of 3 | 195 / 202 | 193 / 198 | 208 / 274 | 201 / 219 |
| The wider window, and rounds 1 ms apart | 194 / 221 | 191 / 241 | 210 / 280 | 199 / 227 |

Closer rounds probably lose since the simulation's packets then overtake each other. On wires that keep their order, at 500 a second, the window took p99 from 231 to 204 ms. Real processes haven't been timed with it.

## Early captures

The rules are beside the code, in `EarlyCaptures`. Choices:

- **Only a leader that opened the authorization itself sends early.** One that inherited it must look each capture up first
  anyway. In return a leader knows that its own authorization's captures are unused, so a hold that a callback brings costs no look-ups.
- **No new state.** Whether captures may have left follows from the shard's level, the order and the attempt's number.
- **An undone checkout opens its captures after the void, as look-ups.** The ordinary steps then outwait a pending one, refund,
  and post. Sending them to be declined would have been less code, but costs the gateway a write for each leg and shows the legs
  as `declined`. The price is one read a leg, only for a checkout that is undone before its hold commits. Until then its legs
  read `pending`, where they used to read `canceled` at once.
- **A spare hold's captures are refunded only once the checkout is final.** A deposed leader passes its outcomes on, so until
  then the checkout may count such a capture as its own. The capture and its refund appear as two breaks that cancel out. If 20
  keys in a row fail, the capture's break stands alone.

## Early completions

These were [given up in 0.4](bugs/completed-checkout-reads-authorized.md), and their code went when [mixed clusters older than that did](upgrade-floor.md).

The rules were in `EarlyCompletions`. The early `version` is the committed one plus 1, since nothing else changes a checkout that
waits for the ledger. The feed and the lists wait for the commit. Answering `more: true` instead would never let a reader of a
busy shard finish.

`finished_at` has no perfect answer, because the moment that the leader heard from the ledger is durable nowhere:

| Option | Fault |
| --- | --- |
| The leader's time, carried in the acknowledgement | After a failover it moves to after a client saw the checkout final |
| The same, but the decision's for what a leader inherits (1b8e562) | Built first. After a failover it moves back, so the event differs from the answer: 4 of 40 seeds of `reconcile` failed |
| **Always the time of the decision** | It never changes, but it comes before the ledger's commit |

A final answer must never change, so the last won. **It flatters any figure that is read from `finished_at` or `posted_at`,** by about
one and a half round trips between nodes: the ledger's commit and its answer. The table above, like the added time that `load` and `bench` report, is what waiting clients saw.

The price of rule 3: while the ledger is out of reach, a new leader answers 503 for the checkouts that it inherited at that
step, and its feed says `more: true`. The list of stuck checkouts still shows them, as `authorized`, since an operator needs it then.

## What the planted bugs taught

`scripts/planted/overlaps.sh` has one for each rule, and `no-backup-hold` covers the backup's. Taking a pending capture for none
was at first not found: the scripts' pending captures were all decided before the void was. They now also use a card whose
captures stay pending for 30 s.

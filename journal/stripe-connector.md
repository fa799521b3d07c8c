# A connector for Stripe

## The problem

No provider speaks the gateway protocol. An outside adapter for Stripe would need durable state for the feed's numbering
and the sellers' accounts, and so a database of its own in front of a replicated cluster.

## Where the seam is

| Option | What it takes |
| --- | --- |
| Implement `Gateway` and `Settlements` | Two interfaces, but also a second path for each of the eight classes that ask a gateway directly: the account's binding, the clock's witness, `init`'s search, the list of holds and others |
| Serve the protocol inside the node | One `Endpoint`, and one more JSON text in each direction for each call |

We chose the second, without building the first. `BuiltInAdapter` parses the protocol once for every provider, and a
`Connector` has six calls. A connector's answers meet the same fingerprints and proofs as an adapter's. The simulation
watches that inner protocol, so five existing suites run through the connector with their own checks.

Adyen would need one thing more: a callback that is committed before it is acknowledged. `Connector.subjectOf` is where
it would enter.

## The calls

| Rule | Why |
| --- | --- |
| Create an intent, and then confirm it | A stored 500 that is completed late then makes an intent that nobody confirms |
| Go to the next key only after a replayed 500 | A first 500 may be a proxy's, with nothing stored |
| Cancel before declining a capture | A held-up copy could capture afterwards |
| Send a refused refund or transfer again | Only `Idempotent-Replayed` shows that the key has stored the refusal. Otherwise a held-up copy could pay once funds have come in |
| A pending refund with a balance transaction has succeeded | Its row is in the feed by then, and a failure gets its own row |
| The currency travels in a header | Captures and refunds need it for ISK, UGX and MGA, and a new field would change the body of calls that are open in an upgrade |

## The log of transactions

Stripe's list is newest first and has no sequence, and a transaction can show up late. The log numbers them as they are
found. One reader stays a second or two behind the present. Four more go over the same times after 6 s, 90 s, 15 minutes
and 25 hours. A transaction that is later still is never found, and its break stays open.

It lives on the first checkout shard. Every shard keeps a position in it, so a backup must copy it last, and the ledger
must be copied before the checkouts.

Our wrong guess was that the log could be an ordinary part. After all nodes restart, a shard answers nothing until it has
compared itself with the feed, and the feed was now inside a shard. 3 of the first 8 seeds hung. Reads of the log now
pass that check, which is safe because the log states up to when it is whole, and reads on from there.

An idle cluster reads every ten minutes. After money has moved, the pause is an eighth of the quiet time.

## The fake

It sits on the simulator's book, so the weather and the audits serve it unchanged. We replayed 66 recorded exchanges of
a Stripe sandbox against it, and skipped 51 whose objects or calls it lacks. 61 agreed. Two differ because they use a
parameter that Stripe has since removed, and one because it lists older transfers. The fake lacks two refusals: a
transfer group that is too large, and a payment method that is used a second time.

## Workloads

Each ran once on three nodes beside other work, with `./tpay bench FILE --stripe`, and with the fake's fees at 0.

| File | Checkouts a second | Result |
| --- | --- | --- |
| `smoke.json` | 15 | Passed |
| `faults.json` | 15 | Failed. No money moved twice, but 3 refunds and 2 payouts stayed pending |
| `marketplace.json` | 15 | Failed. No money moved twice and the ledger matched, but 9 were late or pending. Three more promises broke, on orders that each had such a refund as far as the report lists them |
| `smoke.json`, unlimited | 2,000 | The audit was clean, but only 29% completed in time, on a machine that was overloaded |

These workloads store 500s that never complete, and have no operator. That should be what the pending ones wait for, but
we didn't trace them.

## What is left

Live keys are refused until these are done.

- Someone who wrote none of it must read the connector against Stripe's documents. Unchecked guesses: that
  `allowed_payment_method_types` suits a confirmation without `return_url`, that a replayed 500 has its header, and that
  the balance lists every settlement currency.
- `faults.json`, `marketplace.json` and `brownout.json` must pass, at both rates. The load generator needs an operator for
  that, and its audit must learn fees.
- Payout runs don't go by Stripe's available balance, so a run's payout of pending money fails and must be run again.
- A void's reason isn't stored at Stripe, and a void that lost to the capture leaves no trace. A restore that has lost such
  an order may give it another reason, or complete it.
- A returned fee opens a break, since the ledger has no entry for one.
- If the log's shard goes back to an older disk than another shard, late rows may be numbered differently the second
  time. That should show as breaks, and has no test.
- A refund or payout that waits for an operator goes on costing reads.

# Which gateway pays a payout

**Problem.** A payout went to the gateway that its seller hashed to, [whether or not that had any money](bugs/payout-is-drawn-on-an-empty-gateway.md).
The options below were reasoned about. Only the chosen one was built.

## What a gateway has

| Option | Verdict |
| --- | --- |
| The sums of its feed, which reconciliation has | They cover all history, but lag. A run at full pace would spend the same money for seconds |
| A balance for each seller and gateway | Exact, but it widens the rows of 1.5 million accounts, and a seller's money is spread by the hash anyway |
| Each ledger shard's own slice of clearing, by gateway | No coordination. But bank transfers are all on one shard, and one seller's balance may need the money that other shards' sellers brought |
| **The own slice, plus a recent reading of the other shards'** | Chosen. The reading travels in the command, so `apply` stays deterministic |

Entries from before level 0.5 name no gateway, but their checkout or seller hashes to it. So a shard counts its old journal once, 2,000 records in a command, while it counts new entries as they are posted.
A cluster with one gateway counts nothing, and stores no gateway.

## The rule

Among the gateways that have the amount, prefer one where the shard's own slice has it even after covering what other shards have overdrawn there, because no other shard can be spending that. Then prefer the gateway of the seller's latest sale.

Our first idea, the richest gateway, is wrong even when every seller's money is in one place. Let a have 100 at the first gateway, and b and c have 60 and 50 at the second. It pays a from the second and b from the first,
and then neither has c's 50. The latest sale costs a read or a few of the seller's entries, and no state.

If all gateways together lack the amount, the richest is asked. Failing the payout would be wrong for a provider that lends, or whose top-up isn't in the feed yet.

## When only several gateways together have it

| Option | Verdict |
| --- | --- |
| Ask the richest | Built first, and wrong: a plain run that pays everyone ended with a gateway at -1043 |
| One payout with several operations | A payout is `paid` or `failed`, and a bank transfer can't be undone, so neither word is true if the second part is declined. Returns, restores and audits all assume one operation, too |
| Wait for the money | Breaks the promise that a saved payout ends within a minute |
| **Refuse a request, and let a run make several ordinary payouts** | Chosen. The refusal is retriable, since the next sale may end it. A run has no single status to keep true |

Parts go one at a time, for the sake of restores. Sent together, a second part could be pending while the first never left, and a restored run that doesn't divide would pay the whole balance beside it.
In order, a pending part always follows one that is in the feed, and the recovery searches for the successor of each run's payout that it meets.

That order had a price that we missed at first. A later part is set aside at its gateway while the seller's balance still has it. A second run then looked for the same money again, and borrowed it:
seed 14 of `two-gateways` ended with a gateway at -510. So a later run takes those parts over.

## What the choice broke

- **Restores.** A payout was made at most once because a repeat met its old key at the same gateway. A restored cluster has other balances, and may choose another. So it searches every gateway, and a payout is absent only if all say so.
  If one has it, the open payout moves there before anything is sent. A run's payouts were searched for even after `recover --finish`; with several gateways, so are clients'.
- **Reconciliation** took a row's gateway from its reference. A payout's row now keeps the feed that it came from, and so does its break, from which `recover` books it.

## Shards that pay at once

Two shards that read at the same moment can count on the same money.

| Option | Verdict |
| --- | --- |
| A run divides within its shard's own slices before it borrows | Release 0.5. It [divided needlessly](bugs/run-divides-what-one-gateway-has.md), and requests [still overdrew](bugs/payouts-overdraw-a-gateway.md) |
| One shard commits every reservation | Exact, at a commit on a second shard for each payout |
| Each shard announces what it wants, and backs off if another does | No centre, but nobody need ever win |
| **A queue in the home leader's memory** | Release 0.6, and since replaced by [allowances](allowances.md). A payout waits only if those ahead may empty its gateway. A run's shards take turns, and each step queues |

A new leader's queue starts empty, so it [waits for the old places to lapse](bugs/payouts-overdraw-a-gateway.md). No option knows of a chargeback in the same second either. Only the gateway can check its balance, and when it declines, the books stay right.

# Limits and approvals

## The problem

In a trial of 0.6.0, one finance key credited a million dollars to an invented seller and paid it. A key's `max_amount`
held for each request, so the same key took it three times running.

## The design

One part on the home ledger shard, `Approvals`, takes a claim before each request of a key with an allowance. It counts
the request, or saves it. Keys with no allowance never reach it, so checkouts and runs have no new hot row.

| Choice | Why | What lost |
| --- | --- | --- |
| One shard counts | A key's requests go to any shard, and one log orders its races | Shares of the allowance on each shard, which refuse a key that still has room elsewhere. The claim costs a read and a commit, which weren't measured |
| The claim commits first | A crash can then waste allowance, but never exceed it | Giving allowance back after a refusal, since a late copy of the request may still succeed |
| Hourly sums over 25 hours | A calendar day allows twice the amount around midnight, and exact times need memory for each request | |
| A repeated claim moves to the present hour | Otherwise claims for refused requests could be saved up and used on one day | |
| The saved thing is the HTTP request, and its id is a digest of it | The approver's call runs the usual handler, so ten kinds of request need no second path, and meet the rules for holds, gateways and restores as they stand then | A state `awaiting_approval` in each saga, which would also have put an unapproved payout into lists and runs |
| The answer is 409 | A generated client reads any 2xx as the payout or entry, and would take it for done | 202 |
| The approver is stored behind the actor, after a newline | No actor has one, so entries, refunds, payouts and audit records name both keys in their existing forms | A tag in each of those forms |
| No allowance for `admin` or `checkout` | Either could get around it, by a new key or a funded order | |

Nothing makes an approved request in the background. If the approver's node dies in between, the approval stays in the
list as `approved` until an approver sends it again.

## Where it meets other features

| Feature | Rule | Tested in |
| --- | --- | --- |
| Refunds | Only `platform_share` counts | `approvals` |
| Chargebacks and breaks | An allocation or resolution can credit a seller, so it counts | `ApprovalsTest`, which found [a bug](bugs/approval-drops-the-query.md) |
| Pending funds, funded legs, failover, one capture | A claim comes before the command, which is unchanged | The suites of each |
| Destinations, settings, holds, runs, schedules | Always approved, since they have no amount | `ApprovalsTest` |
| Splits | Ledger shards don't split. A refund finds its checkout's new shard when it is made | `approvals` |
| A take-over | Nothing is lost | `take-over-approvals`, `parts` |
| A restore that loses history | No key has an allowance until 24 hours after the resume. A lost approval is given anew, and its request is made once. A lost rejection is like a reopening, which the requester could do anyway | `LostControlsTest` |
| Upgrades | Such a key gets 503 below `V0_7` | `ApprovalsTest` |

## What we first left open

| Gap | Why it was wrong | Now |
| --- | --- | --- |
| A seller's first destination needed no approval, so that onboarding stayed quick | A seller can earn before they have one. One person could name their own account, and the next scheduled run paid it | Approved. Onboarding is a service's work, whose key has no allowance |
| So did their first settings, since they seemed only to restrict | They choose the payout group, and lax ones make the intended first settings fail on their version | Approved |
| A restore put the daily counts back to the backup | A key could move its daily amount twice | See above. Counting from the lost cluster's events was passed over, since nothing shows that they are complete |

A key with no allowance can still do all that its scope allows, as every key of an earlier release must.

## Retired keys

Every node holds the settings, so they can't grow without end. When the list of keys is full, the oldest retired key
shrinks to its name, which must stay taken because the books use it.

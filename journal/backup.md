# Backup and restore

A backup has two problems that a single database doesn't. The shards are copied at different moments, and the gateway
can't be rolled back with them.

## The cut

A checkout shard numbers its outbox entries for each ledger shard, and the ledger keeps a mark. A copy is usable only if
*dropped ≤ mark ≤ made* for every pair. Copying the ledger first breaks the left side, and entries are lost. Copying it
last breaks the right side, and the ledger later swallows new entries as duplicates.

| Option | Verdict |
| --- | --- |
| Pause intake and drain | It takes as long as the slowest gateway call, which in a brownout is minutes. Not built |
| Repair the numbers at restore | A ledger that is ahead has sales for checkouts that the copy still has open, and which might then be compensated. Not built |
| Record the entries in transit, as Chandy and Lamport do | No delay, but the restore would have to run the ledger's state machine offline. Not built |
| **Hold the drops**: checkout leaders go on sending but drop nothing; then copy the ledger, then them | Chosen. It needs no stored state and one test for each acknowledged batch |

The hold is in one leader's memory and lasts two seconds at most, or [longer after a slow try](bugs/backup-fails-on-slow-disks.md). A leader without the unbroken hold refuses to give an
image, and the backup starts again. The leader chooses the hold's token, since with the caller's id a resent request
could start a new hold after the ledger had been copied. Histories only grow and are equal on all replicas, so they are
fetched afterwards, from any replica, up to the image's position.

`restore` writes whole data folders offline. Seeding replicas over the network would have added a state to the restart
rule, which is the code that can least afford one. The new cluster has a new id, so old nodes are turned away, and the
old name, so references stay the same.

## Not paying twice

[Recovery as one mode](recovery.md) has since changed when payouts resume, and where these searches are made.

The driver already searches before it sends a call whose key may have expired. A restored cluster treats every call as
that old. If a checkout has no authorization at the gateway it has nothing else there, so a new checkout costs one search.

The obvious version was wrong twice:

- **References had the attempt's number.** If attempt 1 met a stored 500 and attempt 2 moved the money, the restored
  cluster searched for attempt 1, found nothing and paid again. Searching a few attempts ahead only makes that rarer.
  Attempts now share a reference, and only the key differs. Reversals keep the number, since they are retried after a
  decline, and the gateway itself refuses a second full refund.
- **A checkout that was undone after the backup came back as completed.** Seed 42 of the `restore` suite timed one out
  with a clock jump. Sent again, it found its captures and credited sellers with money that had been refunded. Each
  such capture now looks for a void or a reversal first, and cancels the checkout if there is one. We had expected a
  break to be enough here, and it wasn't: the seller could have been paid before anyone read it.

A new payout id defeats any search. So payouts stay paused until reconciliation has caught up and no payout break is open.

## Not answering wrongly

Version 0.1.0 paid nothing twice after a restore, but its manual listed answers that could be wrong. They had one cause:
the restored books were believed about a time that they hadn't seen. The options below were compared by argument.

**A refund or payout that the books would fail** may have been made. The books can lack the sale that covered it, or its capture.

| Option | Verdict |
| --- | --- |
| Wait for its break | The first fix. One that is pending or held up at the gateway has no break yet, and refunds weren't covered |
| Save it as pending, and search | A 202 promises a reservation, which an uncovered payout can't have |
| Search before every request | The books can change between the search and the commit, and covered ones don't need it |
| **A command that saves no failure; then a search; then the usual command** | Chosen. It stores nothing new |

An empty search proves nothing until the old cluster's last request can no longer run. No node knows when that cluster
stopped, only that it was before its own start, so each waits 34 s from then.

**Why a checkout was undone.** A declined capture can be seen at the gateway, but may be the void's effect and not its
cause, and a cancel looks just like a timeout. So each void and reversal now carries the reason in its metadata. The
price is that a void which 0.1.0 left open is replayed with another body and gets a 422, after which a search finds it.

**A manual checkout** has no open call, so nothing looked it up, and a cancel could void one whose goods had gone. A
cancel now starts a search for its captures.

**An old callback** could settle a resent capture before the search for its void, and so complete an undone checkout.
Until the recovery is finished, a callback settles nothing. Chargebacks and returns are still taken.

**An id with another amount.** A payout run that is made again pays the present balance under the old id. The search found
the old payout, and the books took the new amount as paid. Skipping such sellers in the run would have changed how stored
commands replay, so the search compares amounts, and the payout is declined.

**Credentials.** A backup can't know what was revoked after it, and there is no second store to ask. Revoking every key
would force new secrets on all services in the middle of an outage, so keys are suspended and reinstated by name. The
callback secret is dropped too, which costs only polls.

Each of these but the last is in the `early-resend` suite, and fails at seed 1 when taken out (`scripts/plant-bugs.sh
fail-unasked fail-while-held-up fail-unsearched reason-forgotten cancel-while-held adopt-any-amount`). `BackupIT` has the credentials.

## Evidence

The `restore` suite takes backups under every fault of the simulation, restores one, lets the keys expire, and sends
everything again. No money may move, the breaks must be exactly the payments that the ledger lacks, and the sellers'
balances must end as they were. `scripts/plant-bugs.sh` removes one part at a time:

| Removed | First failing seed | What it showed |
| --- | --- | --- |
| The hold | 61 | The ledger and the gateway differ |
| Searching first | 1 | Money moved again |
| The shared reference | 2 | Money moved again |
| Searching for signs of undoing | 629 | The journal had sales that were never made |

Without the hold, a bad cut needs an entry to be posted and dropped within a few milliseconds. A test that took one
backup of real processes would nearly always have passed.

One near miss: a replica that finds no record at a position takes its file for damaged and deletes itself. The backup's
first API passed a client's position straight to that code, so three bad URLs could have deleted a shard. Positions from
outside now use a request of their own, which only refuses.

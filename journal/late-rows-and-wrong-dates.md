# Late rows and wrong dates at Stripe

## The problem

`reconcile` exited 0 for periods that the connector's log hadn't read whole, [after a late listing](bugs/quiet-cluster-misses-late-dispute.md)
and [after a wrong date](bugs/stray-date-blinds-stripe-feed.md). Apart from the times of `reconcile`, the numbers here are counted from the code, and only the chosen designs were built.

## Late rows

| Option | Outcome |
| --- | --- |
| The watermark follows a sweep that is over 10 s behind | A refund in doubt is repeated only if the feed vouches for the last 10 s, so a quiet cluster would never repeat one. Every restart would also wait 12 s longer |
| Every hint drives the sweeps | A search is a hint too, so a call that waits for an operator would use about half as many reads again |
| A refresh holds the watermark back until the last minutes are read again | Anyone who polls would hold up payments in doubt, and a new leader would forget it |
| A recheck by a reader of its own, which only `reconcile` waits for | Chosen |

A recheck lists all since the second sweep's position, which is 90 to 120 s in a busy account, and at least the newest 90 rows. That is one
request in a quiet account, and about 30 pages at Stripe's standard 25 sales a second. At 2,000 a second it is about 2,400 pages, which
we didn't time. `reconcile` takes longer, since the watermark must then pass the recheck's end. On a quiet cluster of three nodes
that shared three CPUs, four runs took 4.9 to 6.3 s and 6 or 7 requests. With 0.7.0 they took 3.3 to 4.9 s and 3 or 4.

Two changes book such a row with nobody asking. An event sets the sweeps going, as a sale does. And the first reader's request after a quiet
time covers all of that time, which has no known rows and so still fits one page.

In an account with fewer than 90 newer rows, a recheck also finds a transaction that is over 25 hours late. In a busier one, that is still
never found.

## Wrong dates

| Option | Outcome |
| --- | --- |
| Never read beyond the cluster's own time of day | That may be five minutes behind, and payments in doubt would wait as long |
| Believe only Stripe's own answers | It stops a proxy's errors, but not one that dates every answer |
| Believe a contradicting date only once it has lasted | It stops a stray date, but not a lasting one |
| Send the readers back once they are ahead of the present | It mends a lasting one, and what 0.7.0 has left |

The last three are built, since each covers what the others don't. A reader goes back to the latest date among the last 500 rows. The very
last row's won't do, since a sweep may have added it a day late.

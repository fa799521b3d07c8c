# Election timeouts

**Problem.** A candidate gave its term up after a fixed 150 to 187 ms. An election takes two fsyncs, the candidate's and
the voter's, so with fsyncs of 110 ms no vote ever arrived in time. A shard that had a leader bore such disks; one that
lost it never got another. The library also goes from one failed term straight to the next, with no pre-vote.

| Option | Outcome |
| --- | --- |
| A longer fixed timeout | Not built: it slows every split vote, and some disk is always slower |
| Only double the timeout | Not built: a candidate that was cut off would sit out its longest timeout after the heal |
| Send the vote request before the candidate's own fsync | Not built: after a crash, a late vote for the lost, longer log could count for the shorter one in the same term |
| **Silence ends no term.** The candidate asks again every 300 ms. Only a refusal starts a timeout, which doubles with each term in which nothing commits | Chosen. `failover`, 200 seeds: the slowest write took under 1,500 ms, against a limit of 2,000 |

A voter also waits before it stands. The library lets it start a pre-vote within 100 ms of granting its vote, and so
depose the candidate that it has just elected.

**A leader needs patience too.** It steps down after 800 ms without answers, and answers wait for fsyncs. Where a commit
takes longer than that, every leader would go before its first. One whose election took over 400 ms therefore allows twice
that time more, until a commit takes under 100 ms. The lease is unchanged, since it counts from the sending of a round.

**What failed.** With only the above, 2 of 60 seeds of `slow-disks` had a shard without a leader after 60 s, both with
log writes of over a second. The traces showed two causes:

- A candidate is invisible until its own fsync ends, so rivals stood meanwhile and split the vote, up to eight terms in a
  row. Jitter of half the timeout was too small for a window of a second. Timeouts and jitter now scale with the fsync time
  that the replica measured on its last vote, and granting a pre-vote puts its own candidacy off by one to three of those.
- A hand-back timed out after 800 ms, before the heir's request had left its disk. The old leader then committed an entry
  that made the heir lose, and tried again a few seconds later. It now waits for as long as its patience.

After both, 0 of 150 seeds failed. The two weren't measured apart. Planted, the fixed timeout and the impatient leader
each fail at seed 2.

A round that took longer than the lease left none, until leaders got [renewals of their own](bugs/slow-disks-keep-leader-from-gateway.md).

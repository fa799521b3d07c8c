# Reconciliation without a cost for each row

The feed has about four rows a checkout, so 100,000 a second and more. The budget was 5% of the main job's CPU, about
8 us a checkout over all replicas, and next to no disk. All figures here come from a shared machine with a load average
of 55 to 200 on 32 cores.

## Options

Only the last was built. The others were ruled out on paper, by costs known beforehand.

| Option | Why not |
| --- | --- |
| A replicated command for each row, marking its saga | The row is logged and applied three times, and a final saga must be found and written again. One indexed record cost 12-15 us a replica in the prototypes |
| The leader looks each row's saga up | A RocksDB read a row, and it finds neither a duplicate nor a missing row without a mark |
| Compare sums for each minute, and look closer only if they differ | The two sides share no clock, work in flight crosses every boundary, and two errors can cancel |
| Match in the leader's memory, and save the unmatched rows whole | Every row in flight, at about 100 bytes, goes through the log at each save: megabytes a shard |
| **The same, but save only the unmatched rows' numbers** | About a byte a row. A new leader reads the feed again from the lowest, and takes only those |

A row that waits for over a minute is saved whole, or one stuck saga would send every new leader back by days. Since 0.5 that [has a bound](bounded-reconciliation.md).

Waiting rows are two longs in a primitive table, keyed by a 64-bit fingerprint of id, type, currency and amount, and
stay packed in the batch that they came in. They live a second or two, which as objects is just long enough to be
copied by every young collection. Only those left after 5 s are unpacked and looked into.

Shards pull from the reader, which is only a cache. With pushing, the reader would have to know every shard's position,
and one shard without a leader would stall the rest or grow a buffer. Pulling also gives the proof for a missing row for
free: the answer says how long ago the feed's end was seen, so no two clocks are ever compared.

A late fact is stored as one more operation of the shard's own, and matched like any other. That one choice covers a
callback with no row, a row with no callback, and the two disagreeing. A break's two sides are booked apart and merge
by the gateway's id, which is all that healing after a restore needs.

Events use the same idea: the archive is an ordered log of final sagas already, so a webhook's whole state is one
position a shard, and with no webhook nothing runs.

## What went wrong

- **A chargeback was taken for its capture.** Seed 100 of the new suite raised two breaks that nobody had planted. They
  were real: a late fact carries its parent's reference, the gateway's search index showed it before the capture, and
  the driver stored the first result's id. Reconciliation found a bug in the payment path on its first run (47b6c5b).
- **The suite's first oracle was wrong.** It worked the feed's total out from the gateway's true record, which leaves
  out planted extra rows, so 17 of 20 seeds failed. It now sums the feed itself.
- **A wrong amount showed as missing for a moment.** In the brownout the record's 10 s could end before its row had
  been looked into. The two merged into the right break, but with entries to reverse. Rows now go first.
- **"The feed never changes" is false for `tpay up`.** The nodes keep their data and the simulator forgets, so on a
  second start every payment would have been missing. A feed is now named by its first row.
- **Totals of matched rows are equal by construction**, so alone they prove little. The real check is the clearing
  account, which has no consistent cut under load. It is compared whenever every shard is at rest in two looks.
- **Catching up at a healthy gateway** took 6.2 s for 584,186 rows, the last 424,000 at 170,000 a second. A patched build held it back during a sale, and then let it go.
- **Catching up starts slowly at a slow gateway.** A backlog of 1,455,987 rows took 38 s, with reads
  taking 450 ms at the median and the nodes starved of CPU. The first 420,000 rows took 25 s, while the read-ahead
  widened and one page timed out; the rest took 13 s.

## Under faults

With `./tpay load workloads/brownout.json --base 1000`, five breaks planted every 30 s and two nodes killed in turn, exactly the 65 planted
breaks were found, and 1,257,203 operations matched. `scripts/simulate.sh reconcile` plants breaks and every kind of late fact under every kind of node fault.

## Not done

The 5% isn't shown end to end. The benchmark's 2.4 us a row is 9.7 us for a checkout of four legs, above the 8 us that
was aimed at, though on a machine that slowed everything. In an overloaded sale, 28 of 1,280 Java samples (2.2%) were in
reconciliation. A cold catch-up, compilation included, took about 10 us a row of process CPU. An A/B run on a quiet
machine is still owed.

The reader takes two thirds of the CPU, and makes eight strings a row, of which it needs four. A handler that works on
the parser's buffer is the next step. It also runs on one thread for each gateway.

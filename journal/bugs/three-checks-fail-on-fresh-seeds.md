# three-checks-fail-on-fresh-seeds

**Found by** fresh seeds of three suites on 0.5.0.

**How it showed.** `carts-upgrade` missed refunds in the audit feed (810004). `split-open-rows` didn't come to rest (810012). `eviction-stories` couldn't read orders that should have stayed local (810077), which looked like an eviction without a copy.

**Cause.** The checks were wrong.

- Those refunds were made under 0.4, which keeps no audit log.
- The minute for reconciliation began while checkouts were open. The last ended 57 s after the heal, and a missing row then takes 10 s to prove.
- The story removes a segment from the store. The cluster had uploaded it again, and so rightly evicted it.

**Fix.** Each check now states what it meant.

- A refund may be missing only if it was first sent before every shard had reached the level of 0.5.
- The large checkouts must be final within 60 s of the heal, which nothing checked before. Reconciliation's minute starts then.
- The store refuses writes of that segment while it is missing or wrong.

**Cost.** None.

**Test.** Those suites and seeds.

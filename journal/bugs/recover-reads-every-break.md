# recover-reads-every-break

**Found by** a model-run test of leads from reading the code.

**How it showed.** With 600,000 open breaks, `recover`'s one request took 3 s of its 5. For 65 s a restored cluster also searched again and again for every waiting challenge.

**Cause.** Nearly all those breaks were captures, which it read only to skip.

**Fix.** A checkout shard's leader reads each break once, a few at a time, and lists only those that aren't captures. A challenge's record is read once, after the wait. Neither was timed again at that size.

**Test.** None measures it. Every suite of a restore uses the new list.

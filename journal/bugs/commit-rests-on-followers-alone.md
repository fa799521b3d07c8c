# commit-rests-on-followers-alone

**Found by** a model's reading of this project's manual and journal.

**How it showed.** By argument. A follower acknowledges an entry, is wiped, and asks its peers before the other has it. The entry commits on the two followers, and the leader loses power before its sync.
A confirmed write is then on one disk, with every replica passing for current.

**Cause.** `HeldAcks` let an entry commit without the leader's disk once a majority of followers had it.

**Fix.** It always waits for the leader's own sync.

**Cost.** A leader with a slow disk slows its shards until it gives them up. With 60 ms more on each of its syncs and 30 ms between nodes, a write's p99 is 94 ms in place of 67, so `far-slow-leader` allows a write 105 ms in place of 75.
Reads that left with a batch waited for that sync too, and took 94 ms. Where rounds overlap they are now served once the followers have answered, and keep the 75.

**Test.** `round-close-calls` demanded such a commit, and now forbids it. It and `five-close-calls` find the planted `two-acks-commit` and `two-followers-commit`.

# leader-with-one-link-stays-in-office

**Found by** seed 20425 of the simulation's suite `decisions`.

**How it showed.** One node of nine lost every link but one. It led the directory, and its one link went to a follower. For the whole minute, the other seven nodes answered every change with 503 or 504. Its checkout and ledger shards did the same.

**Cause.** One follower is a majority of three, so no election came. The node knew that most others were silent, and only failed `/readyz`. The directory moves leaders off a node that reports itself impaired, but not off one that is silent.

**Fix.** A node that most of its peers haven't answered for 2.75 s tells the other replicas not to hand shards to it. 750 ms later it hands its own to a follower that keeps up and hasn't said the same.
Without that last condition, the survivors of an outage of most nodes would pass their shards round for as long as it lasted.

**What failed.** With 1 s of silence and steps of 150 ms, the hand-over took 1.7 s, which is within the promise. But pings leave every 500 ms, and a silent sample must be checked against a wider one.
So when two zones of five were lost, healthy leaders gave their shards away, at each of three sizes of cluster. That was undone.

**The second fix.** That left 3.9 s. A node now asks the wider sample after one round of pings without a majority, and tells its followers after two. It then hands over only to a follower which answers that most nodes have just heard it.
No follower can say so in an outage that both share, so the two steps of waiting aren't needed.

**Cost.** Up to 30 more pings after a missed round. With three nodes, one link is a majority, so nothing moves, and the third node's clients must try another node.

The same run showed a mistake in the suite, at seeds 20174 and 20226: it took a node for well whose `slow_disk` check was failing, and which became unready a second later. It now also waits for every check to pass, within the same limit.

**Test.** `OneLinkTest`.

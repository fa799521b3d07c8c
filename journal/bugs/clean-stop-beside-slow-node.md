# clean-stop-beside-slow-node

**Found by** a model-run test of the core.

**How it showed.** One node's syncs took 0.8 s, and another got SIGTERM and stayed down. Half of the shards had no leader, even once the disk was quick again.

**Cause.** While a node waited to stop, a follower was taken out after 1 s without an answer to an append, and such answers wait for the disk. Once the node had gone, nobody could take it back.

**Fix.** Silence is judged by [the roll call](bad-link-then-one-crash-stops-shards.md), whose answers wait for no entry, and a stop shortens nothing: a pause of a few seconds did the same harm.
Leave to stop lapses unless the leader repeats it, and isn't given while a replica is coming back.

**Cost.** A node that is stopped within 11 s of a peer's death waits for the rest of that time, and 16 s at most.
The simulation's planned stops had 5 s, and still do once the dead peer is out. Until then they are allowed 13 s from its death:

| Step | At most |
| --- | --- |
| It is missed: an election's timeout of 0.7 s, and that timer's period | 1 s |
| It stays silent | 11 s |
| Four ticks: the call, the answers, the leave to stop, and the node's seeing that | 0.4 s |
| Two marks, each a tick and a commit | 0.6 s |

Two that die together take two more marks, so 13.6 s. The longest stops were 12.9 s in 500 seeds of `dead-peer`, and 13.4 s in 1,000 of `five-two-lost`.

**Test.** `one-failing` and `five-one-failing`, which find the planted `out-in-a-hurry`.

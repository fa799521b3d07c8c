# clean-stop-beside-slow-node

**Found by** a model-run test of the core.

**How it showed.** One node's syncs took 0.8 s, and another got SIGTERM and stayed down. Half of the shards had no leader, even once the disk was quick again.

**Cause.** While a node waited to stop, a follower was taken out after 1 s without an answer to an append, and such answers wait for the disk. Once the node had gone, nobody could take it back.

**Fix.** Silence is judged by [the roll call](bad-link-then-one-crash-stops-shards.md), whose answers wait for no entry, and a stop shortens nothing: a pause of a few seconds did the same harm.
Leave to stop lapses unless the leader repeats it, and isn't given while a replica is coming back.

**Cost.** A node that is stopped within 11 s of a peer's death waits for the rest of that time, and 16 s at most. The simulation's planned stops are allowed 13 s, where they had 5.

**Test.** `one-failing` and `five-one-failing`, which find the planted `out-in-a-hurry`.

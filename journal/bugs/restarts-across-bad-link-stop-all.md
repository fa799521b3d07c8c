# restarts-across-bad-link-stop-all

**Found by** a model-run test of the fixes to the cluster.

**How it showed.** n3 couldn't reach n1, and was restarted. 30 s later n1 restarted cleanly, and every shard stopped until `start-without n3`. 0.3.0 didn't do that.

**Cause.** The fix of [bad-link-then-one-crash-stops-shards](bad-link-then-one-crash-stops-shards.md) keeps in the quorums whoever answers any peer. n3 answered n2 while it waited for n1's report, so it was never taken out, and n1 then waited for it.

**Fix.** An answer from a replica that takes no part counts as silence, and gives no peer leave to stop.

**Cost.** A replica that takes over 11 s to start is out until it has.

**Test.** `WaitingPeerTest.aNodeThatRestartedBehindABadLinkKeepsNoPeerFromStarting`.

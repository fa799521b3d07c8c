# restart-behind-bad-link-then-crash-stops-all

**Found by** a model-run test of the fixes to the cluster.

**How it showed.** n3 couldn't reach n1, and was restarted. 25 s later n2 died, and the link was mended. n1 and n3 then waited for an operator.

**Cause.** n3 waited for n1's report, so it took no part, and [was taken out](restarts-across-bad-link-stop-all.md). One that is out can't stand in for another. Both bugs come from that wait: n3 is wrong to keep in, and wrong to take out.

**Fix.** A starting replica asks a peer that hasn't answered for half a second through the others too, and the report comes back the same way (`Probes`). So n3 starts and stays in, and n1 can restart beside it.
Only a replica that has caught up, or [has compared the two](power-cut-beside-bad-link-stops-shards.md), passes messages on, so a folder with another history gains no way in.

**Cost.** Two more messages between replicas, from the level of 0.4 on.

**Test.** `WaitingPeerTest.aNodeThatRestartedBehindABadLinkCanStandInForAPeer`.

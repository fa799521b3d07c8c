# dear-requests-delay-a-heartbeat

**Found by** the suite `overload`, at seed 1, where a request costs 19.5 ms: "a backlog of requests has caused an election". Seeds 2 to 40 passed.

**Cause.** Requests get a reactor for 5 ms at a time, but `Inbox` read the clock only after a packet or eight requests. So slices took up to 78 ms, and a heartbeat's timer and its packet each wait behind one.
One leader's appends reached its followers over 280 ms apart, and they give a leader up after 275 ms. It cost one needless election, and no data.
The weakness is older than the failure. We first suspected the more frequent checkpoints and the changes to health checks, but the trace shows only the long slices. We did not look for the change that shifted the seed.

**Fix.** The clock is read after each request, so a slice overruns by one request at most. The cost of the extra reads was not measured.

**Test.** Seeds 1 to 40 of `overload` pass. One failure in 40 is too few to show a lower rate, so the evidence is the trace. The planted bugs `votes-behind-requests` and `retry-storm` are still found at seed 1.

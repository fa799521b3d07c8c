# simulated-gateway-drops-a-backlog

**Found by** a model that traced [another bug](slow-gateway-then-no-leader-lasts.md), with the log of long turns.

**How it showed.** A simulated gateway that was told only to be slow closed its connections by the dozen. With 750,000 captures under way, every one of them became an unknown outcome, and the cluster needed 2.2 million more requests to find them again.

**Cause.** It shared the nodes' HTTP server, which closes connections once a loop holds 128 MB of requests. Three nodes may rightly have more than that open.

**Fix.** The simulated gateway holds requests up to half of its heap.

**Cost.** None to the product. The cluster was first made to survive the closed connections.

**Test.** `ServerLimitsTest`.

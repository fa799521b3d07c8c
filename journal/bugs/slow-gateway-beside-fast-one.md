# slow-gateway-beside-fast-one

**Found by** a model-run test on real processes.

**How it shows.** A slow gateway's calls kept timing out if the cluster also had a fast one.

**Cause.** All gateways shared one estimate of how long an answer takes, which the fast one pulled down.

**Fix.** Each gateway has its own timeouts. That alone left 1 checkout of 2,716 late, at 70 s, just after the gateway had slowed. Orders then pass it over, so a reactor has too few calls to learn from.
Our first guess was that the health probes used up the one long wait, but mending that left 2 late. Now the reactors also share their node's mean of the last second. One run then had none late, of 2,710, though one call was in doubt for 49 s.

**Test.** None in the build. It takes minutes on real processes.

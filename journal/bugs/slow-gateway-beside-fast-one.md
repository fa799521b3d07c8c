# slow-gateway-beside-fast-one

**Found by** a model-run test on real processes.

**How it shows.** A slow gateway's calls kept timing out if the cluster also had a fast one.

**Cause.** All gateways shared one estimate of how long an answer takes, which the fast one pulled down.

**Fix.** Each gateway has its own timeouts.

**Test.** None of its own. A scheduler now knows only one gateway, so there is nothing left to share.

# Holds that expired at a silent gateway shut every checkout out

**Found by** a model-run test of [the bound on memory](../memory-in-bytes.md), on real processes. No release has it.

**How it showed.** Nine thousand large holds expired while their gateway was silent. Once 7,480 were awake, every order and capture at a healthy gateway got 429, until the first came back.

**Cause.** Expired holds were woken until 29% of the heap was taken, though no void could leave. New checkouts stop at 25%.

**Fix.** At first they were woken only while under 12.5% was taken, which [stopped the expiry at other gateways](other-gateways-outage-loses-shipped-legs.md). Now [each gateway has a count and a part of its own](../memory-for-each-gateway.md).

**Test.** The suite `woken-checkouts`. The first fix had none: four forms of a simulated story passed without it, and we didn't find out why.

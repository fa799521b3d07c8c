# Holds that expired at a silent gateway shut every checkout out

**Found by** a model-run test of [the bound on memory](../memory-in-bytes.md), on real processes. No release has it.

**How it showed.** Nine thousand large holds expired while their gateway was silent. Once 7,480 were awake, every order and capture at a healthy gateway got 429, until the first came back.

**Cause.** Expired holds were woken until 29% of the heap was taken, though no void could leave. New checkouts stop at 25%.

**Fix.** They are woken only while under 12.5% is taken. Nobody waits for their voids.

**Left.** All gateways still share one pool. Expired challenges and accepted checkouts at a silent gateway can fill it.

**Test.** None in the build. Four forms of a simulated story all passed without the fix, and we didn't find out why.

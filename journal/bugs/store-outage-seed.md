# store-outage-seed

**Found by** 1 of 120 seeds of the suite `store-outage`. **Fixed.**

**How it showed.** In an outage of the store, an order that was refused got 504 in place of 429.

**Cause.** Held writes made the router take their shard for silent. It probed with its newest call, which it had sent 6 ms before. With two copies about, the refusal of one proves nothing.

**Fix.** A write that went to the known leader less than 250 ms ago is no probe.

**Test.** `RouterTest.aWriteThatHasJustLeftIsNoProbe`.

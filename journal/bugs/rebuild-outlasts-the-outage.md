# rebuild-outlasts-the-outage

**Found by** a model-run measurement of [the opening](../the-opening.md#the-rebuild). **Fixed** for a return within five minutes. Nothing was lost.

**How it showed.** Two nodes returned after 100 s, and checkouts were refused for another minute.

**Cause.** The rebuild had begun on survivors that were already full. Its moves went on after the return, the returned nodes deleted their copies, and the replicas were then copied back from nothing.

**Fix.** A node says in its heartbeat when it is full. It then takes a dead node's replicas only after five minutes, and one at a time. A move that is no longer a gain is called off before its switch.

**Cost.** Shards on full nodes stay a replica short for longer. A rebuild that begins during a longer peak still adds to their load.

**Tests.** `TickTest`, `RosterTest`, and the tests of full and returning nodes in `PlannerTest`.

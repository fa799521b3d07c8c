# rebuild-outlasts-the-outage

**Found by** a model-run measurement of [the opening](../the-opening.md#the-rebuild). **Partly fixed.** Nothing was lost.

**How it showed.** Two nodes returned after 100 s, and checkouts were refused for another minute.

**Cause.** The rebuild had begun on survivors that were already full. Its moves went on after the return, the returned nodes deleted their copies, and the replicas were then copied back from nothing.

**Fix.** A move that is no longer a gain is called off before its switch.

**Left.** The rebuild still loads full survivors, and what was switched is copied back. Letting full nodes wait five minutes ended that, but weakened the promise of a rebuild after 60 s, so it was reverted.

**Tests.** Those of returning nodes in `PlannerTest`.

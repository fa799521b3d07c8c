# scenario-outlasts-a-promotion

**Found by** `take-over-failover`, whose seed 1 failed once other fixes had shifted its draws. The fault was in the scenario, and is **fixed.**

**How it showed.** `promote` got 503 for a minute, since it waits for every gateway's feed.

**Cause.** The scenario calms a gateway for a promotion at its next change of weather, and those come at random, 7 s apart on average. One gateway's came after 59 s, so it was silent for 49 s of that minute.
We first suspected a change to the feed's reader that had just landed.

**Fix.** Every 30 s the scenario also calms all gateways if a promotion is waiting. It draws no number for that. A promotion still meets silent gateways, and keeps its minute.

**Test.** That seed.

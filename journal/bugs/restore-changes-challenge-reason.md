# restore-changes-challenge-reason

**Found by** a model-run test of restores.

**How it showed.** Orders that were canceled or timed out during their challenge came back as `authorization_declined`.

**Cause.** The void had declined the authorization, and that decline was read first.

**Fix.** A void's reason comes before the authorization's status. See [Deciding nothing again](../recovery.md#deciding-nothing-again), which also has the cost: sales wait for `recover --resume`.

**Test.** The suite `lost-history`, which compares every reason that left a trace.

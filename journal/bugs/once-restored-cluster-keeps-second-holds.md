# once-restored-cluster-keeps-second-holds

**Found by** a model-run test of the operator's tools.

**How it showed.** Long after a restore, late copies of authorizations made second holds, and their callbacks came. All five stayed on the cards.

**Cause.** Such a callback was ignored while the shard had a `Recovery`, and a checkout shard keeps that for good.

**Fix.** It is never ignored. The guard wasn't needed: a hold counts as spare only beside a checkout whose own authorization is settled, and no write reaches the gateway before the resume. It costs nothing.

**Tests.** `RestoredHoldsTest`, which also shows that such a void waits for the resume.

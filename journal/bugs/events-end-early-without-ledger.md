# events-end-early-without-ledger

**Found by** a model-run test of leads from reading the code.

**How it showed.** With over 64 shards, a checkout was shown completed, its leader crashed, and the next leader couldn't reach the ledger. The feed said `more: false` without the event.

**Cause.** That of [events-end-early-in-a-split](events-end-early-in-a-split.md).

**Fix.** The same. Level `V0_4` shows no completion early, so this one matters during an upgrade.

**Cost.** The same.

**Test.** `EventFeedTest`, which checks the pager's rule and doesn't play the crash.

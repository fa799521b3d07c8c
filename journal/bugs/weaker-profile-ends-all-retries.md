# weaker-profile-ends-all-retries

**Found by** a model-run test of the sagas.

**How it showed.** A cluster began with `--gateway-key-ttl 1m`. Every node was later restarted with 24 h and a profile that holds requests up for 60 s. After one 503 a checkout never went on, and the gateway was searched in a tight loop.

**Cause.** The cluster's key lifetime could only fall. With the weaker profile it left a negative time in which to send a key again. An empty search was followed by the next request at once, on the assumption that it would be a copy.

**Fix.** The lifetime is a [shared term](restart-undoes-weaker-profile.md) too, so it rises once all nodes have restarted with more. While the two don't fit, the log says so, and one copy still goes whenever no other can be under way.
A search that allows no copy is followed by a pause.

**Cost.** None.

**Test.** `SharedTermTest`, and `CallSafetyTest.keysThatAreKeptTooBrieflyGetOneCopyOnceTheLastIsOutwaited`. Every suite has the check `RetriesPauseAndEnd`, which fails on requests to the gateway without a pause, and on sending what it has already done.

# slow-handshake-webhook-never-recovers

**Found by** a model-run test of the clients.

**How it showed.** A receiver took 1.5 s to set a connection up, and closed idle ones after 10 s. After an outage of 20 s it got no more requests.

**Cause.** A request that had no connection after 1 s failed unsent. That rule keeps gateway calls within their key's life, and webhooks got it too. The connection opened
just afterwards, and was closed again before the next retry.

**Fix.** A webhook's request waits for a connection for all of its 15 s, and so may TCP and TLS, which had 3 s each.

**Cost.** None. Calls to the gateway keep the rule.

**Test.** `Http1AnswersTest.aNoticeWaitsForASlowHandshake`.

# refused-payout-event-lacks-timestamp

**Found by** a model-run test of the clients.

**How it showed.** `payout.failed` had no `timestamp` if the reason was `insufficient_funds` or `held`.

**Cause.** `Payout.changedAtMs` read the stored time of the end, which a payout that never calls the gateway lacks. Its view took the time of its creation.

**Fix.** The event does the same, also for old payouts.

**Cost.** None.

**Test.** `WebhookDeliveryTest.anEventSaysWhenItHappened`.

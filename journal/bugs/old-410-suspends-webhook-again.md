# old-410-suspends-webhook-again

**Found by** a model-run test of the clients.

**How it showed.** A webhook was suspended by a 410, went on at another URL, and was suspended again as soon as it got its first URL back.

**Cause.** The suspension names the URL, so that another one ends it. But nothing removed it.

**Fix.** Any change of the URL removes it, in the same commit. A restore's suspension stays.

**Cost.** None.

**Test.** `WebhookDeliveryTest.itMayGoBackToTheAddressThatWasGone`.

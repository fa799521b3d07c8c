# proxy-timeout-slows-retries-for-good

**Found by** a model-run test of the fix of [receiver-behind-proxy-never-catches-up](receiver-behind-proxy-never-catches-up.md), which caused it. It is **open**: no fix has been tried, and it has no test.

**How it shows.** In an outage a proxy answers 504 after 2 s. The receiver comes back, and answers in 1.2 to 1.5 s. It then needs 80 to 100 s to catch up, where it needed under 20.

**Cause.** `DeliveryWindow` keeps the 504's time as the timeout, and no success resets it, so every answer counts as slow. That fix stays, since before it a slow receiver never caught up.

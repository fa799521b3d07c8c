# hangs-among-500s-hold-up-the-rest

**Found by** a model-run test of the fixes to webhooks. It is **fixed**, but for long runs of hanging events.

**How it shows.** 120 events of a shard hang, and a prompt 500 answers each event between them. A good event behind them waited 40 s, and not at all with 422 in place of 500. Nothing is lost.

**Cause.** After eight failures in a row, requests that were overtaken take room in the window of 32 too.

**What we tried.** Counting only those that weren't overtaken. Prompt failures then widened the window for a receiver that is merely slow, which is
[brief-500s-swamp-steady-receiver](brief-500s-swamp-steady-receiver.md), and its test failed. That bug is the worse, so the change was undone.

**Fix.** Overtaken requests still count, but a new event may always go while fewer than 16 first tries are ahead of the newest answer. That is the half of the window which retries can't take either.
These are simulated runs, of three seeds each, and of 40 for the last row.

| | Before | Only those not overtaken | A reserve of 8 | A reserve of 16, as built |
| --- | --- | --- | --- | --- |
| A good event's wait behind 200, of which every other hangs | 39 s | 0 | 0 | 0 |
| The same, if a random half hangs | 25 to 39 s | 0 | 0 | 0 |
| Requests beyond the window, at a receiver that fails 40 and then hangs | 0 | Up to 3 | Not run | 0 |

**What stays.** Once 32 hang, a run of 16 more in a row delays the next event. That is [hanging-events-hold-up-the-rest](hanging-events-hold-up-the-rest.md), which no limit on connections can end.

**Test.** `WebhookDeliveryTest.eventsThatHangAmongPromptFailuresHoldUpNoNewOne`. The bug showed in about three seeds of ten, so the test tries 30.

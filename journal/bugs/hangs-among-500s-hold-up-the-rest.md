# hangs-among-500s-hold-up-the-rest

**Found by** a model-run test of the fixes to webhooks. It is **open**.

**How it shows.** 120 events of a shard hang, and a prompt 500 answers each event between them. A good event behind them waited 40 s, and not at all with 422 in place of 500. Nothing is lost.

**Cause.** After eight failures in a row, requests that were overtaken take room in the window of 32 too.

**What we tried.** Counting only those that weren't overtaken. Prompt failures then widened the window for a receiver that is merely slow, which is
[brief-500s-swamp-steady-receiver](brief-500s-swamp-steady-receiver.md), and its test failed. That bug is the worse, so the change was undone.

**Test.** `WebhookDeliveryTest.eventsThatHangAmongPromptFailuresHoldUpNoNewOne` is expected to fail. The bug shows in about three seeds of ten, so the test tries 30.

# second-gateways-return-is-dropped

**Found by** a model-run test on real processes.

**How it showed.** Both parts of a divided payout came back, each as `pr_1` of its own gateway. The second got 204 and was never credited. So it went with late failures, where `reconcile` passed too.

**Cause.** A late fact was keyed by its seller and id.

**Fix.** As for [the declines](other-gateways-decline-fails-a-paid-payout.md). A payout's late fact is no event of its own, so no event's id changes.

**Test.** `SharedIdsTest`, and the suite `alike-gateways`.

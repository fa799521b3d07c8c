# full-refund-adopts-a-refund

**Found by** a model-run test of the sagas.

**How it showed.** A shop refunded 10 of 1000 under the id `f.all-1`. The full refund `f` then read `succeeded`, with 990 not refunded.

**Cause.** A full refund takes a refund with a part's name for that part, since a restore books lost parts before the full refund is sent again. It checked only the seller.

**Fix.** A true part leaves nothing of its leg. If money is left, the call gets 409 `id_reused` and saves nothing. Forbidding such ids would have broken the restore's own steps.

**Cost.** It waits for the level of 0.4.

**Test.** `WaitingPaymentsTest.aFullRefundTakesNoSmallerRefundForItsPart`.

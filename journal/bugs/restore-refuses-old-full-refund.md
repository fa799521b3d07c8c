# restore-refuses-old-full-refund

**Found by** a model-run test on real processes.

**How it showed.** 0.4 made a full refund of one leg, and then captured another. After a restore the full refund got 409 `id_reused`.

**Cause.** The parts of 0.4 don't name each other, so the later leg might have had a part that never left.

**Fix.** The feed has the order. If a part's row came before the leg's capture's, the leg wasn't sold yet. Both rows have been breaks, which are numbered as they come. Without that sign the answer is `parts_unknown`.

**Test.** `ResentFullRefundTest.norDoesOneWhosePartsHaveNoTerms`.

# second-parcel-looks-captured

**Found by** a model-run trial of the product as a marketplace would use it.

**How it showed.** A leg of 4000 was captured twice for 2000. Both calls got 200 `captured`, and the seller had 2000, so the second parcel shipped unpaid.

**Cause.** It was the one call that moves money and has no id, so equal terms were taken for a repeat.

**Fix.** A capture takes an `id`, and a call is a repeat only if that agrees too. A named capture and an unnamed one never match. The id goes to the gateway with the terms, so a restored cluster
books the capture under it, and the resent call matches. Letting an unnamed capture match any name would have spared that, and left the bug for whoever starts to send ids.

**Cost.** The id is optional, because programs for 0.4 send none. For those, two equal calls are still one. A named capture gets 503 until every node runs 0.5.

**Open** for captures without an id. Two equal calls are the same bytes as a call and its repeat, so the node must
refuse the first or mistake one for the other. We built the refusal, only for half the leg or less. It refused the
example in the command's help, the console, the load generator and two simulated marketplaces, so it would break working
programs, and was taken out. `TextRulesTest.twoEqualParcelsWithoutNamesAreNotBothConfirmed` is expected to fail.

**Test.** `PerLegTest.aSecondCallChangesNothing`, `RestoredHoldsTest`, and the `legs` suite. Planted: `second-parcel-is-a-repeat`.

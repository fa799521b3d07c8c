# second-parcel-looks-captured

**Found by** a model-run trial of the product as a marketplace would use it.

**How it showed.** A leg of 4000 was captured twice for 2000. Both calls got 200 `captured`, and the seller had 2000, so the second parcel shipped unpaid.

**Cause.** It was the one call that moves money and has no id, so equal terms were taken for a repeat.

**Fix.** A capture takes an `id`, and a call is a repeat only if that agrees too. A named capture and an unnamed one never match. The id goes to the gateway with the terms, so a restored cluster
books the capture under it, and the resent call matches. Letting an unnamed capture match any name would have spared that, and left the bug for whoever starts to send ids.

**Cost.** The id is optional, because programs for 0.4 send none.  A named capture gets 503 until every node runs 0.5.

**Without an id,** two equal calls are the same bytes as a call and its repeat, so one of the two must be refused.

| Option | Outcome |
| --- | --- |
| Refuse the first, for half the leg or less | Built, and taken out. It refused the example in the command's help, the console, the load generator and two simulated marketplaces, with no fault at all |
| Mark the second answer as a repeat | Not built. A program that doesn't read the mark still ships unpaid |
| Refuse the second, if the leg has room for both | Chosen. "The leg has its one capture" is true in both histories |

The leg keeps a number that stands for the request. It comes from `Tpay-Request-Id`, so the retries of the Java client,
the commands and the console still get 200. So does any repeat of a capture from before 0.6, or of one that a restore found at the gateway.
The price is that any other true repeat of such a capture gets 409, whose text says that the first is saved.

**Test.** `TextRulesTest.twoEqualParcelsWithoutNamesAreNotBothConfirmed`, `LateCopiesTest.aCaptureWithoutAnIdIsARepeatOnlyIfItCanBeNoSecondParcel`, `PerLegTest.aSecondCallChangesNothing`, `RestoredHoldsTest`, and the `legs` suite. Planted: `second-parcel-is-a-repeat`.

# lost-order-lends-its-hold

**Found by** a model-run test on real processes. It took the store away, sent 28 orders that got no answer, killed all nodes, and took over. Each case has four of those orders, read 100 s later.

| After the take-over | The checkout | The first hold |
| --- | --- | --- |
| Nothing is sent, or only the hold's callback | 404 | Stays |
| The order is repeated, with one payment method or two | `completed` | Is captured |
| It is repeated while its first gateway is down | `completed` at the second | Stays |
| Another total is sent under its id | `compensated`, as `authorization_declined` | Stays |
| Another token and the same total are sent under its id | `completed` | **Is captured** |

**How it showed.** In the last row the first card pays for an order that names the second. Had the first order been stored, the same card would have paid, but the client would have got 409 `id_reused`.
A client that repeats an unanswered request unchanged, as [the manual](../../docs/guides/integrating.md#retries-and-idempotency) tells it to, never meets this.

**Cause.** A first authorization [doesn't wait for the store](../restoring-the-archive.md), so a take-over can lose its order. The new order has the same key, which the gateway rejects with 422.
The search then shows a hold of the right amount and currency, and an operation doesn't name its token.

**Its kind.** The hold could also be taken up from its callback, from the answer to a key's closing, and by an order that was sent again after a backup's restore. All compared only the amount and the currency.

**Fix.** The missing fact is now recorded. An authorization has 16 hex digits of its token's digest in `metadata.terms` (`HoldTerms`), and a hold with other terms is another's wherever it shows.
Such an order now ends as one with another total does: it is declined after a take-over, and gets 409 after a backup's restore. The protocol already required that metadata be returned.

A key keeps its request, so a checkout that began below `V0_5` sends no terms for as long as it lives. Going by the level at each send would have been less code, but a replay across the upgrade would have been rejected.
At first a hold without terms matched any card, which left two ways to lend one. Since 0.6 a callback without the terms counts only if the call is known to have made an operation with that id. Otherwise the call's own answer or a search decides.
And a hold from before 0.5 isn't taken up by an order that names the present era, since that order says that it is new. One that is sent again still takes it, or no order of those releases could be recovered.

| Option | Price |
| --- | --- |
| **A digest of the token in the metadata** | 27 bytes in each authorization and its answer, and a hash |
| Disown a hold if every copy that the node sent was rejected | A proxy's stray 400 would fail an honest repeat, and a new leader may not know what its predecessor sent. It doesn't help a backup's restore |
| Mark only the orders of a restored cluster | It is free until a restore, but an honest repeat would need a second hold |
| Make the first authorization wait for the store | A third write of the store on every checkout |

**Test.** The suite `lost-orders`, with a planted bug for the search and one for the callback. `UntracedTest.aLostHoldIsTakenUpOnlyByAnOrderWithItsCard` has the backup's case, and the two tests after it have holds without terms.

Release 0.6 took the table's last option too, so [a complete archive loses no such order](take-over-leaves-holds.md).

**What is left.** A lossy restore loses an order that began before 0.5, and a client sends its id again with the same total and another card. `UntracedTest.norByOneThatIsSentAgainWithAnotherCard` is expected to fail.

A build refused every hold without terms. In the regression script `restore-refuses-old-numeric-ids`, an honest repeat of a confirmed and charged order then got 409, and its seller was never credited. That is worse.

Another build replayed the authorization under its old key, which the gateway rejects for another card. The open test passed. But once the gateway had dropped that key, the replay reserved the money on the second card too, before the resume, and the order was still taken.
A hold from before 0.5 is soon older than any key, and a gateway may drop one early. No read shows a hold's card.

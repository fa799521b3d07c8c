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
A client that repeats an unanswered request unchanged, as [the manual](../../docs/integrating.md#retries-and-idempotency) tells it to, never meets this.

**Cause.** A first authorization [doesn't wait for the store](../restoring-the-archive.md), so a take-over can lose its order. The new order has the same key, which the gateway rejects with 422.
The search then shows a hold of the right amount and currency, and an operation doesn't name its token.

**Fix.** None yet. A search can't tell the two holds apart, so the node needs another fact. None of these was built.

| Option | Price |
| --- | --- |
| Put a digest of the token into the authorization's metadata | More bytes and a hash on every checkout, and adapters must return that field |
| Disown a hold if every copy that the node sent was rejected | A proxy's stray 400 would fail an honest repeat, and a new leader may not know what its predecessor sent |
| Make the first authorization wait for the store | A third write of the store on every checkout |

**Test.** `TakeOverTest.anOrderWithAnotherCardDoesNotUseThatHold` is expected to fail. `aLostOrderThatIsRepeatedUsesItsHold` has the honest repeat.

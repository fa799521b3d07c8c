# At Stripe, a restore gave an undone order another reason, or completed it

**Found by** a model's reading of the connector. **Fixed** for voids that this release makes.

**How it showed.** An order that had ended as `capture_declined` came back as `canceled`. A void that had lost to the capture left no trace at all, so a restore could complete an order that had been undone.

**Cause.** Stripe's cancellation takes no metadata, and a captured intent refuses it.

**Fix.** The connector first writes the void's reference and reason into the intent's metadata. A search shows that void once the intent is canceled or captured.
Showing it as pending before that would have made the engine wait for a call that nobody was making.

**Cost.** One more request to Stripe for each void.

**Test.** `RestoredBooksTest.anOrderKeepsTheReasonOfItsVoidAtStripe`.

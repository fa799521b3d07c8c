# chargeback-event-precedes-its-sale

**Found by** a model's reading of the code.

**How it showed.** `chargeback.booked` or `capture.failed` came before `checkout.completed`, if the gateway took the money
back while the sale waited for the ledger. So did `refund.returned` before `refund.succeeded`.

**Cause.** A late fact is booked at once, and its record was its event. A sale has its event only once it is posted.

**Fix.** `HeldEvents` keeps such an event until its leg or refund has ended, also through a split or a restart. Booking
the fact later was rejected, since a refund could then leave beside a known chargeback.

**Cost.** The event is saved with its fact, but shows only when the payment ends.

**Test.** `EarlyFactsTest`.

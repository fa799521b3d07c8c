# unknown-row-strands-payment-for-good

**Found by** a model-run test of the books.

**How it showed.** A payout and a refund each met a stored 500, and made nothing. The feed noted each try in a row of the type `attempt`, with the call's reference and amount. Both stayed `pending` for good, the rows never became breaks, and `stuck settle --failed` was refused.

**Cause.** A row that isn't understood waits while its step is open, and the step stayed open while the row waited.

**Fix.** The row's id is read at the gateway. If its cells fit, its type is none of the protocol's, and the gateway disowns the id for 20 s, it is the row of no operation. The usual proof then goes on, within the same 34 s, and the row becomes a break when the step ends.
A row that claims to be a payout, or whose id may be garbled, [needs an operator](settle-ignores-bad-row.md).

**Cost.** An adapter that writes an operation's row with both a wrong type and a wrong id has only the search's margin of 30 s.

**Test.** `AbsenceTest.aRowOfTheGatewaysOwnTypeAndIdHoldsNoPayoutUp`.

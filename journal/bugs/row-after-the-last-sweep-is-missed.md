# A transaction that Stripe lists over 25 hours late may never be found (open)

A model found it by reading the connector. The log's last sweep is 25 hours behind, and nothing reads an earlier time again. A late
capture, refund or transfer leaves its break open. A late dispute leaves no sign, and `reconcile` passes.

[A recheck](../late-rows-and-wrong-dates.md) now finds one however late it was, if fewer than 90 rows are newer. Busier accounts are
left. Another sweep would only move the limit. Reading the operation of each open break would miss disputes. Comparing Stripe's balance
with the log's sum would show any missing row, but the log keeps no sum and omits reserves. None of these was built.

`LateRowsTest.evenIfManyRowsAreNewer` is expected to fail.

# month-edge-shows-as-missing

**Found by** a model's reading of the manual. It is **open**, and no fix exists with today's rows.

**How it shows.** The gateway makes a capture in the last second of January, and the ledger posts it in February. `reconcile` of February's true file reports it as missing at the gateway.

**Cause.** The period is applied to the ledger's dates, and the file was cut by the gateway's.

**Why it stays.** The books don't have the date by which the provider cuts its files. A February file that has lost its first row and a true one whose row went to January's are the same file, beside the same books.
Excusing the edge would pass the first. Reporting it in both is the refusal that doubt asks for, and January's file, which passes with the row, settles it.

**Test.** `FileCheckTest.aSaleThatIsPostedAsThePeriodBeginsIsNotMissing` is expected to fail.

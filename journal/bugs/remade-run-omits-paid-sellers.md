# remade-run-omits-paid-sellers

**Found by** a model-run test of restores on real processes. It is **open**, and no fix was built.

**How it shows.** A lost run had paid its sellers before its cancel came. After the restore it is made and canceled again, and reads `canceled` with nothing paid. Its list of payouts is right, and no money moves wrongly.

**Cause.** A run [counts its first making's payouts](remade-run-miscounts-its-payouts.md) as it reaches their sellers, and reaches none before the payouts are opened.

**Left to try.** A run that is canceled before then could stay open, and afterwards pass over its accounts only to count. Counting at the cancel wouldn't do, since pending payouts are booked later.

**Test.** `RepeatedRunTest.andThoseOfARunThatIsCanceledAgain` is expected to fail.

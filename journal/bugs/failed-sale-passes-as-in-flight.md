# failed-sale-passes-as-in-flight

**Found by** a model's reading of the file's check.

**How it showed.** A leg was sold and its capture failed, while the checkout waited for another leg. A wrong or doubled row of that capture in a settlement file counted as in flight, and was no difference.

**Cause.** An operation was taken for unposted if its entries added up to nothing, as a sale and its failure do.

**Fix.** One whose own entry is in the journal is never in flight.

**Cost.** None.

**Test.** `FileCheckTest.aSaleThatItsFailureHasUndoneIsNotInFlight`.

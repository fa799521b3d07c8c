# busy-java-client-forgets-the-era

**Found by** a model-run test of the Java client. It was never released.

**How it showed.** A payout failed, and the same process then made 100,000 checkouts. After a restore's resume it repeated the payout, which was paid.

**Cause.** The client remembers 100,000 ids, and took any other for new.

**Fix.** No bounded memory can be exact. The client now [takes no id for new until the restore's finish](restore-charges-a-rejected-order.md), when the operator has said that no old one will be sent again.

**Test.** `ErasTest.aNewProcessClaimsNoEraUntilTheRestoreIsFinished`, since a forgotten id is like one that the process never sent.

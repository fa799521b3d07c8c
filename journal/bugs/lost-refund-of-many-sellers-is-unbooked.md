# lost-refund-of-many-sellers-is-unbooked

**Found by** a model's reading of this project's manual and journal.

**How it showed.** `recover` didn't book a lost refund of an order with several sellers, and held them all. The black-box check excused such a refund's false status.

**Cause.** The refund's row names its capture, but the node dropped that cell.

**Fix.** It is kept, and names the leg. A checkout that is sent again after the resume gets its lost refunds in the command that sells it, so the sellers of a checkout that is still missing need no hold. The check's excuse is gone.

**Test.** The suites `promotion` and `lost-history`.

# replaced-refund-is-never-made-after-restore

**Found by** a model-run test of restores.

**How it showed.** After the backup a whole refund succeeded and failed late, and the shop refunded again under another id. That one was sent again first. The first then got 409 `never_made`, though it had read `succeeded`.

**Cause.** `Restoration.book` asked whether the leg had room before it asked whether the refund had failed late, and so needed none.

**Fix.** The later refunds are set aside within the command that books its success and its failure. Until the feed has been read, a refund without room gets 503.

**Test.** `LostFailuresTest.aRefundComesBackBehindTheOneThatReplacedIt`.

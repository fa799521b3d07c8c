# trailing-restore-refuses-gateways

**Found by** a model-run test on real processes, which followed the manual's steps after a take-over from a trailing archive.

**How it showed.** The manual says to add lost gateways, and to give the others their secrets, before `promote`. Each such request got 503, "waits for `tpay promote`".

**Cause.** The route refused every standby of an archive, although one of a trailing archive has lost history, as a backup's has.

**Fix.** Only a standby that needs no recovery refuses the change.

**Test.** `GatewayResourceTest.oneThatATrailingArchiveLacksIsAddedAgainBeforeThePromotion`.

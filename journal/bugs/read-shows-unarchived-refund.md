# read-shows-unarchived-refund

**Found by** the suite `take-over`, at seeds 116 and 117, before any release had an archive. **Fixed.**

**How it showed.** A completed checkout read with `refunded` and a higher `version`, and after a restore from the archive without them. The refund itself had never been answered.

**Cause.** A read of one saga waits only for that saga's last change. A refund or chargeback restates a final checkout, and a return restates a paid payout, without the effect that told the leader of changes.

**Fix.** Both now give the effect `SagaRestated`.

**Test.** `TakeOverTest.aChangeToAPaymentThatHadEndedIsShownOnlyOnceItIsStored`.

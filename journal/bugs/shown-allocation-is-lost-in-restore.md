# shown-allocation-is-lost-in-restore

**Found by** a model-run test on real processes. **Fixed.**

**How it showed.** A chargeback's allocation that wasn't archived read 200, and 404 after the take-over.

**Cause.** A read waited only for its own key's last change, and only sagas report changes. Full refunds were the one
known exception.

**Fix.** Any key that isn't a saga's waits for the newest entry.

**Test.** `UnarchivedChangesTest`.

# promote-erases-an-operators-pause

**Found by** a model-run test on real processes.

**How it showed.** A pause that overlapped `promote` got 200, and was undone.

**Cause.** The promotion wrote a value that it had worked out from its node's older settings.

**Fix.** It revises the setting, so the directory refuses a value that rests on an old one.

**Test.** `RulesAfterRestoreTest.aPauseThatOverlapsThePromotionStays`.

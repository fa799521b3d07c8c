# undeclined-leg-reads-declined

**Found by** a model-run test of the core.

**How it showed.** A manual checkout's capture requests were lost, the shop canceled, and the nodes restarted. Its leg read `declined`, though the gateway never saw the capture.

**Cause.** A capture that is proved absent after the void is settled as a decline with no operation. Only checkouts that capture early told that from a real decline.

**Fix.** All do.

**Cost.** It changes what `apply` does, so it waits for the feature level of 0.4. Finished checkouts read as they did.

**Test.** `AbsenceTest.aLegWhoseCaptureNeverArrivedIsCanceledAndNotDeclined`.

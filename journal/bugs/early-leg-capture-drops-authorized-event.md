# early-leg-capture-drops-authorized-event

**Found by** a model-run test on real processes. **Fixed** from level `V0_8`.

**How it showed.** A shop captured one leg while the shopper was at 3-D Secure. After the pass the checkout waited for its other capture, but `checkout.authorized` never came.

**Cause.** The event was the record that parks a new hold. The early leg's capture keeps the checkout busy, so no such record was written.

**Fix.** A new hold that is busy and still waits for a capture gets a record like those of a challenge. Its event has the same id as the usual one. It costs other checkouts one test of a flag.

**Test.** `EarlyLegCaptureTest`.

# A restore leaves a lost order's challenge open at Stripe

**Found by** a model-run test on real processes. It is **open**.

**How it shows.** The shopper passes after the finish, and money stays reserved for no checkout until the hold expires.

**Cause.** The connector lists only intents that wait for a capture.

**Left to try.** List and cancel those that wait for the shopper too.

**Test.** `OpenRestoresTest.theFinishFindsALostOrdersChallengeAtStripe` is expected to fail.

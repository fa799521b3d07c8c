# oldest-callback-secret-lingers

**Found by** a model-run test of the clients and the console.

**How it showed.** A node that had just been cut off took the oldest secret for 2.5 s after a rotation had pushed it out, and had been answered.

**Cause.** Only a rotation without an overlap waited for the leases to end.

**Fix.** One with an overlap waits too.

**Cost.** It takes 3.5 s.

**Test.** `RetiredCallbackSecretTest.stopsAtACutOffNodeOnceASecondRotationIsAnswered`.

# restore-revives-timed-out-hold

**Found by** a model-run test of restores.

**How it showed.** A manual order had timed out in its challenge, and its hold was voided. Sent again, it read `authorized` for seven days.

**Cause.** Only a capture looked for a void, and this order opened none.

**Fix.** Every record includes the void. See [Deciding nothing again](../recovery.md#deciding-nothing-again), which also has the cost: sales wait for `recover --resume`.

**Test.** The suite `lost-history`; `RecoveryTest.aHoldIsLookedUpEvenAfterTheLastStep`.

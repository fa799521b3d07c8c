# refund-without-tax-returns-no-fee

**Found by** a model-run test on real processes.

**How it showed.** The second of two refunds with `"tax": 0` returned no fee, though 125 was due and had room.

**Cause.** The fee was capped by the room that the usual tax left, and not the stated one.

**Fix.** From level `V0_6`, the stated tax counts.

**Test.** `FundedLegTest`.

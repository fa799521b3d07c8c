# shared-break-leaves-clearing-wrong

**Open.**

**Found by** a model's reading of the fix of [upgrade-gives-chargeback-another-break](upgrade-gives-chargeback-another-break.md), and shown by random histories made for [mending-skews-fee-and-tax](mending-skews-fee-and-tax.md).

**How it showed.** Two legs are charged back under 0.2. Under 0.3 both get a won dispute or a failed refund. After the upgrade to 0.4 the clearing account differs from what the gateway holds, by 188 in the first such history, and no break says so.

**Cause,** from reading. The upgrade to 0.3 can give both legs one break. A leg that changes it takes back the break's present amount, which the other leg has set, and not its own. The correction assumes that suspense holds each leg's own.

**What was tried.** Nothing; there was no time. A fix would follow each version of the shared break through 0.3's part of the history, and post the differences under the operations that made them. An upgrade from 0.2 straight to 0.4 avoids it.

**Test.** `OldChargebacksTest.winsOfBothLegsUnderRelease03AreMended`, expected to fail.

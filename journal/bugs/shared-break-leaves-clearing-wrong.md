# shared-break-leaves-clearing-wrong

**Found by** a model's reading of the fix of [upgrade-gives-chargeback-another-break](upgrade-gives-chargeback-another-break.md), and shown by random histories made for [mending-skews-fee-and-tax](mending-skews-fee-and-tax.md).

**How it showed.** Two legs are charged back under 0.2. Under 0.3 both get a won dispute or a failed refund. After the upgrade to 0.4 the clearing account differs from what the gateway holds, by 188 in the first such history, and no break says so.

**Cause.** The upgrade to 0.3 can give both legs one break. A leg that changes it takes back the break's present amount, which the other leg has set, and not its own. The correction assumed that suspense holds each leg's own.

**Fix.** The history has every version of a break, each just before the record of the leg that changed it. `ConvertedLeg` compares what was taken back with the leg's own excess, and its correction posts each difference under the operation that made it, and in the break's currency.
The records always allow that, so no break is needed. From the level of 0.4 a leg takes back only a break that is its own, so nothing can slip between the reading and the correction.

The new test found one more: a win that was booked between the upgrade and the correction left two open breaks that cancelled out. Such breaks are now closed.

**Cost.** A shard with a leg that still has a break from 0.2 reads its history to the end, once, and `reconcile` waits for it. The mending entry bears the day of the upgrade, so a settlement file of that period alone shows its operation as `missing_at_gateway`.

**Test.** `OldChargebacksTest.winsOfBothLegsUnderRelease03AreMended`, and `aSharedBreakIsMendedWheneverItsLegsChange`, whose 2,000 histories go on before, during and after the mending.

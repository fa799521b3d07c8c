# oldest-put-off-call-starves

**Found by** `InsistentBurstTest.aSilentGatewayStillGetsTheBacklogOfAnOutage`, once other changes had shifted its seed.

**How it showed.** Of 100 refunds at a silent gateway, the 24th got 429 after 2.5 s, while later ones were accepted.

**Cause.** A call that the slow start puts off asks again after a pause that grew with its wait. So the newest calls asked most
often, and took each place that came free.

**Fix.** The pause shrinks again in the second half of the wait. The test had failed at 1 of 16 seeds, and now passes 32 of 32.
It passed 16 of 16 on 0.6.0, which has the same rule. This is still a race and no queue, and a call that waits to the end asks
about twice as often.

**Test.** That one, unchanged.

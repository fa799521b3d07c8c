# restore-outwaits-the-stores-outage

**Found by** seed 8 of `take-over`. **Fixed.**

**How it showed.** A take-over from a store that kept failing now and then wasn't done after two minutes.

**Cause.** Each error doubled both the pause before the next try, up to 26 s, and the time allowed for that try's answer. So a restore could wait as long again as an outage had lasted, at each of its steps.
We found this by reading, and the seed passes with the fix. We didn't trace the seed's single calls.

**Fix.** Errors and silences are counted apart, and a pause stops growing at 800 ms. Errors are still borne for 51 s, which now takes 66 tries instead of 9.

**Test.** That seed.

# endless-wait-breaks-java-client

**Found by** a model-run test of the clients.

**How it showed.** A `Wait` of `Long.MAX_VALUE` ms threw `ArithmeticException`.

**Cause.** The client counts in nanoseconds, which end at 292 years.

**Fix.** A wait, deadline, timeout or pause of over ten years is taken as ten years.

**Cost.** None.

**Test.** `TessalyTest.aCallMayWaitForEver`.

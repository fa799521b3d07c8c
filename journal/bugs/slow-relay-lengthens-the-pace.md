# slow-relay-lengthens-the-pace

**Found by** seeds 810004, 810018, 810025 and 810032 of `slow-relay` on 0.5.0.

**How it showed.** Reads took three to four times as long, after the slow relay had been passed over.

**Cause.** The pace follows the average round trip of the pings, and a relay that is passed over is still pinged.

**Fix.** `RelayMonitor` leaves out of the average each answer that is slow enough for its relay to be passed over. If all are slow, all still count.

**Cost.** The pace stays short while one relay is quick. That wasn't measured on a large cluster.

**Test.** `PaceTest.oneSlowRelayDoesNotLengthenIt`, and those seeds.

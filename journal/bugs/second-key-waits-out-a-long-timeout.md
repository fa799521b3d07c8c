# second-key-waits-out-a-long-timeout

**Found by** the simulation: `one-capture-gateway-failover`, seed 2.

**How it showed.** An order was still pending 60 s after the heal. No money was at risk.

**Cause.** Its authorization stored a 500 whose answer was lost, and timed out after 17 s. Proving that key dead took 35 s more. The second key's answer was lost too, and its timeout was still long, since only first answers shorten it. The minute has room for one long timeout and one proof, but not for a second long timeout.

**Fix.** An authorization that follows an outwaited key times out after the shortest time, 5 s, and is then replayed under the same key. Its first copy is listened to for as long as before. The order now completes 53 s after the heal.

**Left.** Only the leader that made the proof knows to hurry. A first timeout near its limit of 20 s leaves almost no time to spare.

**Test.** That seed, which is one of CI's.

# captures-before-the-pass-are-uncounted

**Found by** a model-run simulation, which followed a lead about manual captures.

**How it showed.** A shop asked for the capture of large manual orders while their shoppers were still at 3-D Secure, at a gateway that was at its limit. All were accepted, and when the shoppers passed together, their captures took over a minute.

**Cause.** [The crowd](passed-shoppers-wait-minutes.md) counted no captures for a manual order, and what admission reserved for the capture faded within seconds.

**Fix.** A waiting shopper counts with the captures that have been asked for, whole or by leg, and such a call gets 429 while the crowd is full. An order of up to three legs was always counted in full, and isn't refused for it.

**Cost.** At the limit, a capture before the pass may have to be repeated.

**Test.** `ShopperDeadlinesTest.capturesThatAreAskedForBeforeThePassCountWithTheCrowd`.

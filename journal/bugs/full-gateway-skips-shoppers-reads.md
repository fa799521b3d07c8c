# full-gateway-skips-shoppers-reads

**Found by** a model that ran a test with one fixed seed on ten others. Six failed.

**How it showed.** A crowd that admission had let in passed 3-D Secure with no callbacks. A minute later, dozens still read `requires_action`.

**Cause.** The first guess was that too many had been admitted, but a crowd of 625 failed where one of 673 passed. When the captures filled the gateway, reads were refused along with them. The reads' lane then learned a limit of its own, at the few that had got through. The crowd looked too large to be read at that rate, so its reads were skipped.

**Fix.** A round in which sales were refused says nothing about the reads' own limit. All ten seeds then passed.

**Cost.** A gateway that limits reads apart shows that only in rounds in which it refuses no sale.

**Tests.** `RatekeeperTest.shoppersReadsGetNoLimitForWhatTheWholeGatewayRefuses`, and `ShopperDeadlinesTest.onlyAsManyShoppersAreTakenAsCanAllPassAtOnce`.

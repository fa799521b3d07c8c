# recovered-gateway-stays-limited

**Found by** a model-run test of 0.5.0.

**How it showed.** A gateway refused every call for 15 s, and half of them for 3 s. Once it was well, most checkouts got 429 for another 15 to 35 s.

**Cause.** After an outage the rate doubles in each round, but the first cut at which anything was taken ended that. The trickle of that moment became the capacity, and grew as slowly as a real limit must.

**Fix.** A limit is unconfirmed if it came with an outage, or if the gateway took under 40% of what it lately had. Such a limit doubles after each stretch with no refusal, until the cut after a doubling finds about the same capacity.

The first attempt doubted every cut at which over half was refused. Plain overload looks the same, and probing it did harm: on 1,000 simulated nodes 21% of calls were refused, against a limit of 10%. Overload never lowers what a gateway takes, so that became the sign.

**Cost.** A real limit that follows an outage is overrun once more.

**Tests.** `RatekeeperTest.aGatewayThatComesBackGraduallyIsSoonUsedInFull` and `aRealLimitStandsAfterAnOutage`.

# returning-owner-cuts-the-rate-to-its-floor

**Found by** seed 7300004 of the suite `lost-owner`. **Fixed.**

**How it showed.** A gateway took 50 calls a second. Just after a cut-off node came back, the limit fell to 8 for two seconds, and then overshot to 300. The gateway refused 12% of the run's calls.

**Cause.** That node had kept a budget of its own, and began a sample at a refusal. A sample lasts until it has 20 requests, and it sent almost none. As the owner of all again, it divided one round's calls by all those seconds.

**Fix.** A sample that has outlasted its 400 ms starts anew when most nodes take part again. On the build that failed, that alone brought the seed to 7%.

**Cost.** A cut that is due just then comes up to 400 ms later.

**Test.** `RateControllerTest`.

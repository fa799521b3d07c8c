# upgrade-refuses-repeat-of-saved-order

**Found by** a model-run test of restores and upgrades.

**How it showed.** 0.2.2 saved and charged an order in a withdrawn currency. Its repeat at an upgraded node got 422, which tells a shop that the order wasn't taken.

**Cause.** The API checked the currency before anything looked at the id. The same would happen with no upgrade, when a new JDK drops a currency, and with every stricter rule for card numbers.

**Fix.** `RulesForNew` runs such rules first, and if one refuses, reads the id. A request that is saved as it stands goes on as a repeat. Any other gets the refusal, and never reaches the log, so no card number does.

**Cost.** One read for each request that these rules refuse, which gets 503 while its shard is down.

**Test.** `RepeatedRequestTest.anOrderThatWasSavedUnderOlderRulesCanBeRepeated`.

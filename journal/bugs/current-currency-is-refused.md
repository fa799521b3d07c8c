# current-currency-is-refused

**Found by** a model-run test of leads from reading the code.

**How it showed.** A sale in UYW got 422.

**Cause.** The code was listed as in use, but was first looked up in the JDK's list, which lacks it. Statements, the console and settlement files each read that list on their own.

**Fix.** `Currencies` is the one list, with UYW and its four decimals.

**Cost.** None.

**Test.** `RepeatedRequestTest.aCurrencyThatTheJdkLacksIsSold`.

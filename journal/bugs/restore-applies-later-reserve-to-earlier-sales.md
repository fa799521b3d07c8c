# A restore applies later reserve settings to earlier sales

**Found by** a model-run test on real processes. It is **open**.

**How it shows.** A seller's share of 50% is set to 0 after a sale of 10,000, and both are lost. The reserve of 5,000 comes back as 0, and no break opens.

**Cause.** The manual repeats all settings before any sale, and nothing dates either.

**Left to try.** Let a repeated change carry its time, and choose a recovered sale's terms by the time of its capture.

**Test.** `OpenRestoresTest.aSaleKeepsTheReserveOfItsDay` is expected to fail.

# stale-member-spoils-the-old-epoch

**Found by** reading the code. **Fixed.**

**How it showed.** A member missed `archive trail`, came to lead, and wrote a later base into the complete epoch. No
restore worked.

**Cause.** A new leader uploaded by whatever settings it had.

**Fix.** It starts to upload to a complete epoch only while its lease on the settings holds, and a switch outwaits that
lease if a member is silent. So the switch then takes 3.5 s, and a leader that hears neither the directory nor most
nodes confirms nothing.

**Test.** `TroubledStoreTest.aMemberThatMissedTheSwitchLeavesTheLastEpochWhole`.

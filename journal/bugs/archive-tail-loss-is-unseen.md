# archive-tail-loss-is-unseen

**Found by** reading the code. **Partly fixed, and open.**

**How it showed.** With the newest log objects gone, a restore reported success without those confirmed writes.

**Cause.** Nothing but the log said how far the log went.

**Fix.** Each node now writes a head under another prefix, up to four times a second, and a restore that falls short of
one is refused. `--accept-data-loss` restores it like a backup.

**What is left.** A loss within the last 250 ms, or one that takes the heads back too. The store then is, byte for byte,
what it was a moment earlier, when it was complete. Waiting for the head would end the first at twice the latency, and
nothing in the store can end the second. `promote` still finds a loss that the feeds show.

**Test.** `TroubledStoreTest.theLossOfTheNewestObjectsIsNoticed`, and `aStoreThatWentBackDoesNotPassForComplete`, which
is expected to fail.

# repair-takes-one-outline-for-ever

**Found by** seed 6 of the first form of `mended-files`. **Fixed.**

**How it showed.** A replica had lost its `history` file. It stopped, logged a repair and stopped again at the same byte, several times a second, and never loaded.

**Cause.** Damage just after the last outline may be the hole of a lost one, so the repair took the peer's outline. That went beyond the replica's checkpoint, and lacked a record that the replay needed.
The replica stopped, deleted the outline as it reopened, and took it again.

**Fix.** A repair takes no outline that goes beyond the replica's own history, and fetches the records instead.

**Test.** `OutlinesTest.noOutlineMendsAHistoryIfItIsDamagedOrGoesBeyondIt`.

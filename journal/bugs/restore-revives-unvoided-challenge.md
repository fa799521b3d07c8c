# restore-revives-unvoided-challenge

**Found by** a model-run test of the fixes to restores.

**How it showed.** A challenge from after the backup timed out while the gateway took no void. Sent again, its order got a new deadline, and its shopper passed on the old page and was charged.

**Cause.** Only the lost log had the deadline.

**Fix.** Such an order is undone if its challenge is still open. Its shopper may have had time left, and must order again. [Hiding the timeout](restore-completes-unvoided-cancel.md) would have shown a challenge that can no longer be passed.

**A manual order whose shopper had passed late** still came back `authorized`, and its shop could capture it. Looking for its kind showed two more: a manual order that was canceled before its authorization answered,
and a challenge in the backup that was canceled and then passed. The last was charged with no call from the shop. All three had been shown as `compensating` before any void.

Now a manual checkout that the backup doesn't have as authorized needs its shop's confirmation, as one of several legs does. A challenge whose pass would bring a capture by itself is undone, like any order whose captures were due and never made.

| Also considered | Why not |
| --- | --- |
| Undo the manual one too | The gateway has the same record if its shopper passed in time. Every such hold since the backup would be voided, though its goods may have shipped |
| Put the deadline in the authorization's metadata | It counts from the gateway's answer, so the request can't have it. Not every adapter dates a pass, and a cancel has no deadline |

**The read.** Until its shop decided, such a hold read `authorized` with no sign of doubt, though the lost cluster may have shown it as `compensating`. It now has `hold_in_doubt: true` in every read, list and new event, by the
rule that refuses its capture. A hold from the backup stays unwritten on disk, so its shard gives readers a copy that knows of the restore (`Restoration.shown`). Events from before the backup keep what was true then.
A cluster that release 0.5 restored has no era and refuses no capture, but shows the field too. Three earlier builds had tried to change the status instead.

| Build | Result |
| --- | --- |
| The lost cluster shows no cancel or timeout before its void | The open test still fails. The shop has then never heard of the timeout, and would confirm the late pass |
| It reads `pending` until it is confirmed | Every honest hold since the backup goes back from `authorized` for as long. Two of three seeds of `lost-history` failed |
| Its reads and repeats get 409 `hold_in_doubt` | The open test passes. But every honest manual order then gets a 409 when it is sent again, though it is booked, and a shop that takes that for a lost order places a second hold. Lists and events weren't covered. Taken out |

**Cost.** One more call for each such hold. A shopper who was at the bank's page during the backup and the restore must order again.

**Tests.** In `UntracedTest`: `aChallengeThatTimedOutWithoutAVoidIsNotRevived`, `norIsAManualOneThatWasPassedSinceCaptured`, `norOneThatWasCanceledBeforeItsAuthorizationAnswered` and `aChallengeInTheBackupThatWasCanceledWithoutAVoidIsNotCharged`. `HoldInDoubtTest` checks the field, and the suite `restored-legs` finds the planted bug `doubt-not-shown`.

# backup-parts-failure-from-its-notice

**Found by** a model's reading of [the fix that pairs a failure with its bare row](resolved-failure-row-is-taken-twice.md). Simulated backups then showed it, and two more of its kind.

**How it showed.** A failure's row lacks the reference, and the gateway disowns its id. The failure passes between the shard that books it and the shard of its id while a backup takes their images.

| The backup has | After the restore |
| --- | --- |
| The notice, but not the failure | The row opens no break, and the failure is never booked |
| The feed read past a row that was passed on, but not the failure | The same |
| The failure, marked as told, but not the notice | The row is a break beside the booked failure, and resolving it counts the money twice |

**Cause.** The images are taken one after the other. The backup's hold kept the outbox in step across them, and knew nothing of these messages.

**Fix.** They obey the same hold (`FailureCourier`). From before the first image until its own, a checkout shard takes no notice, and counts nothing that it has sent as delivered.
So whatever its image says of another shard was committed there before any image was taken. No format changes.

**Cost.** A notice that meets a backup is late by the hold, usually under 2 s, and up to a second more.

**Test.** `FailureDuringCutTest` moves the failure through the cut in steps. 8 of its 33 cases failed, some of each kind.

# backup-lists-a-segment-for-ever

**Found by** the restore suites, some of whose seeds never ended. **Fixed** before any release.

**How it showed.** A backup asked a node for the same list of segments again and again.

**Cause.** It passed over a segment that was damaged, or that went beyond the backup's end. If that was the last one listed, it then listed from the same position.

**Fix.** Each listing starts after the one before.

**Test.** `SealedCopyTest`.

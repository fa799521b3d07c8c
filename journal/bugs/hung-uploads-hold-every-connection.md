# hung-uploads-hold-every-connection

**Found by** reading the code. **Fixed.**

**How it showed.** 64 large uploads that hung kept all others out, for up to 17 minutes each.

**Cause.** A large upload has so long because the link may be slow, and it kept its connection even after its repeat had succeeded.

**Fix.** Repeats have eight of the connections to themselves, and the copy that succeeds ends the others (`LargeUploads`).

**Test.** `OddBucketTest.uploadsThatHangKeepNoOthersOut`.

# Replacing a silent store filled the heap

**Found by** a model-run test on real processes. **Fixed.**

**How it showed.** While `archive enable --replace` rebuilt the archive from the spare, the old bucket gave no answer. The leader's heap held 1.4 GB, and one of 600 MB ran out.

**Cause.** Every store is asked at once. The silent store's waiting call kept the shared future, and with it the 4 MiB that the spare had given.

**Fix.** The calls reach that future through a reference which the first answer clears.

**Test.** `SegmentReaderTest` keeps the silent call, and demands that the collector frees the bytes.

# slow-link-to-bucket-jams-for-good

**Found by** a model-run test on real processes. **Fixed.**

**How it showed.** On a link of 20 Mbit/s a restart stopped checkouts for over 420 s, and 995 MB were sent for an
archive of 53.

**Cause.** Each late upload was sent again beside the first, and timed out after 10 s of silence while buffers drained.

**Fix.** A node sends one spare copy of a large object at a time. A large upload may take as long as it needs at 4 KB/s,
and a repeated read joins one whose bytes are arriving. In one run of the same case, 114 MB were sent, and sales were
back after 60 to 70 s. Several large uploads that hang at once are now got round one after another.

**Test.** `TroubledStoreTest.aSlowLinkCarriesLittleTwice`. The time limits and the joined reads have no test.

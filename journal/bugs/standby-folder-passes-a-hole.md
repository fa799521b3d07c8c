# standby-folder-passes-a-hole

**Found by** reading the code. **Fixed.**

**How it showed.** A warm standby had replayed a log object that a lagging copy of the store lacked. Its restore mixed
that with shards from the copy.

**Cause.** A saved replay was checked only against the log's last object.

**Fix.** It is also dropped if one of the objects is missing that were still under way when the last was made. An
earlier hole is a loss of the store, and the saved replay is then right.

**Test.** `TroubledStoreTest.aWarmStandbyGivesWhatANewFolderGivesFromACopyWithAHole`.

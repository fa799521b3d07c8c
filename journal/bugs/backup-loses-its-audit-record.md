# A backup, a re-drive or `recover --fail` could lose its audit record

**Found by** a model's reading of the audit log. **Fixed.**

**Cause.** These commit no record of their own. The node kept theirs in memory until the directory or the ledger had it, and lost it if it stopped first. Only `start-without` saved its record to disk.

**Fix.** All four now take that one path, and the other is deleted. `recover --fail` saves its record before it fails anything, and so also for a call that then has to wait.

**Test.** `AdminOutagesTest.soDoesOneWhoseNodeStopsWhileTheDirectoryIsDownToo` covers the path. No test stops a node during the other three.

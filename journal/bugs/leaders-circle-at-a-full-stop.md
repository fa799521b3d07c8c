# leaders-circle-at-a-full-stop

**Found by** the size of a benchmark's archive: 4.1 GB, where its nodes held 70 MB each.

**How it showed.** When all three nodes got SIGTERM, each shard changed leaders about 18 times a second until they exited. That had always been so, and had cost nothing that anyone saw. With an archive every new leader uploads a base: 10,205 of them in one stop.

**Cause.** A leader that is leaving takes an unwilling successor if there is no other. That one was leaving too, and did the same.

**Fix.** A replica hands over to an unwilling peer only once.

**Test.** The suite `full-stop`, and the planted bug `leaders-circle-at-a-stop`.

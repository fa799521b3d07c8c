# healthy-leader-fills-short-disks

**Found by** a model-run test of the core.

**How it showed.** Two nodes of three were short of disk, and gave their leaders to the third. That one accepted new work until their disks were full and every shard had stopped.

**Cause.** A leader looked only at its own disk.

**Fix.** A node that is short of disk says so twice a second to the nodes that share a shard with it. A leader refuses new work if the replicas that are neither short nor out are no majority. One short follower alone refuses nothing.

**Cost.** A new message between nodes, from level V0_4 on. A dead node counts only once it is out, after 11 s.

**Test.** `UnfitHostTest`.

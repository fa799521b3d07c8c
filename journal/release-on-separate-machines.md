# Release 0.7.0 on separate machines

**The questions that only separate machines can answer.**

- How do the release's wait and CPU compare with [the floor's](floor.md) and with 0.6.0's on three machines of four cores, whole and with one lost, and on twelve?
- Do half as many reactors, or reading the gateway's sockets at every second tick, gain anything where packets cost a node's own cores?
- Does the opening hold on six machines of eight cores, with a zone's power cut?
- Does a cold cluster of about a thousand machines still [miss the minute](bugs/cold-cluster-misses-the-minute.md)?

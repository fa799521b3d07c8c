# Fewer hops and fewer misses

These are [speed runs](README.md#reading-older-entries) from before 0.3. The changes are in ed4ce2d.

Together these took `peer.json` at 45,000 from 80 / 212 ms to 29 / 103 ms (stolen: 7 s and 0.5 s). They weren't timed apart.

- A shard has the same lane on each node, and a connection is moved to the lane that dialled it. That is two hops fewer in
  each round.
- A checkout's captures commit as one command, so it is unpacked once and not four times.
- Sellers' balances are rows in flat arrays. A look-up had been eight dependent cache misses, and each checkpoint walked
  them all on a lane.
- Checkpoint threads run at a lower priority.

# Review before the first release

A model that wrote none of the code read it against what it depends on. A test counts below only if it was run.

## Faults

| Wrong assumption | What could happen | Now |
| --- | --- | --- |
| Every node has the same `--gateway` list, for good. Only the help said so. | A payment's gateway is its place in the list. With another length or order, a new leader replays a key at a gateway that never saw it, and money moves twice. | Fixed. The founder's list is stored, and a node with another length or order neither joins nor restarts. `KeySafetyTest`, `DamagedDataIT` |
| One second of slack covers clocks that differ by 2%. | It does for keys of 40 s. At the default of 24 h it is 12 parts in a million, so a call that is open for a day could be replayed just after its key was forgotten. | Fixed. The safe window is at most half a key's life, which costs such a call one search. `KeySafetyTest` |
| `File.list` gives null, and `Files.exists` false, only for what is missing. | They do so on any error. A log folder that couldn't be read counted as empty, and a checkpoint as lost. On two nodes that is an undetected rollback. | Fixed. Only "no such file" means missing; any other error stops the node. `FileDiskTest` failed before |
| A Netty decoder that is replaced hands on its bytes later. | It does so at once, when the receiver wasn't yet in the pipeline. Packets in the same read as a peer's proof were dropped, with the byte that names its loop. This cost only time. | Fixed. `PeerNetworkTest` failed before. A first test with two real ends passed on the faulty code, so this one writes both frames in one piece |
| Netty's `connect` never blocks. | It looks a name up on the loop, so a slow name server would stall every shard of a lane, and the StatefulSet uses names. | Fixed. The look-up has its own thread. Dialling by name is tested; a slow name server isn't |

We chose not to pin the gateways' addresses themselves. A gateway's host can be renamed, and nodes can reach it through
different proxies, so that would need an override, which would then be the unsafe option.

## Not fixed

- A new address in an old place of `--gateway` is taken on trust, also when the list has one. Pointing a node at a
  different gateway can move money again. Comparing the first rows of the feeds would show it.
- Nodes may be given different values of `--gateway-key-ttl`, and nothing can check one against the gateway.
- `--accept-data-loss` that is left in a unit file accepts later losses too. It should name the one loss that it accepts.
- A 400, 404 or 422 from the gateway is retried for ever, with a warning and an alert. It is safe, but a request that a
  real gateway always refuses would keep its saga open.
- The safe window counts a key's life from when its operation was made, but the gateway counts from the key's first
  use. With keys of about a minute or less, a gateway that takes over a second between the two uses up the slack.
- The limits of a restore in `docs/operating.md` rest on the operator: revoked keys are live again, pending payouts must
  end before `recover`, and the old nodes must stay off.
- `DataFolderTest` rebuilds the indexes, so it doesn't cover RocksDB's files or a backup's manifest.

## Read and found right

- **MicroRaft**, against its source for votes, pre-votes, append responses, heartbeats, replication and hand-over. A
  follower refuses sticky votes for the whole heartbeat timeout, which the lease needs. A failed append confirms a read
  only in the leader's own term. A late hand-over can't win after the empty entry. `replicate` is refused only during a
  hand-over or with 1,000 entries pending, and a tenure meets neither. Snapshot handling wasn't read in the library.
- **RocksDB**, from knowledge of its API and not from its source. The covered position is in the same batch as its keys,
  so an index without a log loses both together. `keyMayExist` does no I/O, and says yes when it can't tell.
- **The gateway's protocol.** Only an operation's own status settles a call. A key is given up only after a stored 500
  and a search that starts after the lag. A pending capture is never abandoned, and nothing waits for a callback.
- **`platform:tax` can go negative**, when a refund follows a remittance. That is the true balance: the authority has
  been paid too much. Refusing the refund would be wrong, and later remittances fail until sales cover it.

## The `reconcile` suite's second oracle

The first, which was never published, worked out each currency's total from the gateway's true record and the planted
breaks, and missed the planted extra rows. The second sums the feed's CSV with its own parser. The two versions differ in
nothing else: the comparison is still exact, and the breaks found must still be exactly those planted.

It was weaker in one corner. It skipped a currency that has no row in the feed, as when its only operation is left out.
It now expects 0 there, and so is at least as strict.

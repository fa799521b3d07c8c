# power-cut-in-a-move-halts-shards

**Found by** a model-run test of reshaping.

**How it showed.** The power failed just as a seat changed hands, and one peer stayed dead. Both ends of the move came back with their own folders, yet the shard halted.
Neither `start-without` nor a new node ended that.

**Cause.** The new host's ticket and the old host's last state were only in memory, and the new host asked for 2 s. After that it counted as a lost disk, and the dead peer made two.

**Fix.** `Heir` has the rules.

- Half of the ticket is an id that is saved with the copy, and deleted with its checkpoint. The old host serves its log from its disk.
- A new host keeps asking while it has no leader. If nobody has restarted it needs no peer's report, however late the answer comes.
- After a restart it takes the further log once a witness knows of the move. It then counts as sound, and still asks its peers. A replica that knows of a loss is no witness.
- Without a witness or the id it still takes the entries before a halt is logged, so accepting the loss keeps them.
- A new host that was so late that its seat is out doesn't count as a lost disk, since no commit rests on it.

**What failed.** For that last case we first tried to let a peer be a witness although it has the seat out. A model of three replicas then gave a term two leaders, with logs of four entries.
The rule that replaced it is argued, and staged in the simulation, but not in that model.

**Cost.** One more file and sync for each move, and a new request between nodes, from the level of 0.4 on. A halt in the middle of a move shows 10 s later.
A copy that 0.3.0 made has no id. An old host with over 4 MB of entries that it hasn't applied hands over none, as before.

**Test.** The suites `cut-moves` and `five-cut-moves`, which find the planted `heir-asks-once`, `heir-drops-the-log`, `any-copy-inherits` and `absent-heir-halts`. `HandoffStateTest`.

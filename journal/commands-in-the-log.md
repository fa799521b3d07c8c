# The log holds commands, not results

These are [speed runs](README.md#reading-older-entries) from before 0.3.

Both options were built as prototypes (5d4f727, removed in 1ec130c) on the real sagas, ledger and history file, on one thread and without Raft. Three runs each, in turn, *busy*.

| A checkout of four legs | CPU on a follower | Bytes of log |
| --- | --- | --- |
| **The log holds commands** | 6.7, 6.0 and 6.6 us | 287 |
| The log holds results: each new state, and each outbox entry | 3.9, 4.1 and 4.3 us | 1,042 |

Results would save 5 us of a checkout's 430, and write and send 3.6 times the bytes three times over. The leader would also
have to undo a batch that fails to commit. The surprise was the 6.5 us: in a running node the same code takes about 17,
because each round starts with cold caches.

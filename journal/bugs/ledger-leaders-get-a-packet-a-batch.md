# ledger-leaders-get-a-packet-a-batch

**Found by** a model's run of 0.7.0 on [480 machines](../release-on-separate-machines.md#480-machines-of-one-core). It is **fixed**.

**How it showed.** A typical checkout added 1,958 ms, seven times the floor's, and nearly all of it around the ledger. No answer was wrong.

**Cause.** A node relayed its calls only once it had 333 a second of its own. From about 240 nodes up none has, while each ledger leader has 6,200, one in a packet.

**Fix.** `Ways` goes by the busier end of a call. On 300 machines the typical wait fell from 904 to 154 ms. [The entry](../fan-in.md) has the tables.

**Cost.** Relays begin at a lower rate, and each adds a hop and a pace of 3 ms or more, both ways. Clusters under 16 nodes are unchanged.

**Tests.** The suites `hub-packets`, `dead-hub-relay`, `cut-hub-relay` and `hub-faults`, and `WaysTest`.

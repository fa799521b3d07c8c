# A lease on the keys

**Problem.** Keys are in the cluster's settings, of which each node has a copy. A node that came back from a partition or a
restart served requests at once, and learned of a revocation a moment later. A holder who kept trying made payouts in that
moment. A node with a full disk never learned of it, since a placement counted only once it was saved.

| Option | Outcome |
| --- | --- |
| Ask the directory on every request | Not built. No payment may wait for the directory |
| Send the settings' version with every call, and let shards refuse an old one | Not built. It costs every call something, and doesn't cover what a node answers itself, or a leader that is as stale |
| A lease from the directory alone | Not built. It is exact, but a directory without a majority would stop every stored key, and so all payments |
| A lease from the directory, or from a majority of a sample of peers | Chosen. A request costs one comparison more |

The lease lasts 3 s from when the node asked. Shorter would lapse in a long pause for garbage collection. A revocation
is answered only after 3.5 s, so that the operator's "done" is true even for a node that was cut off a moment before.
Before that wait, the node that was asked [checks that no group of silent nodes could renew each other's leases](bugs/revoked-key-works-across-partition.md).

- A majority that renews a lapsed lease must have answered for 1.5 s. Otherwise nodes that return together vouch for each other before anyone else has answered.
- Keys are read from the newest placement that was heard, saved or not. With the lease alone a full disk would be safe, but Prometheus's key would get 503 just when the metrics matter.
- `/readyz` goes by when renewals arrive, not by when they were asked for. Slowness that all nodes share then makes none unready.
- `TPAY_ADMIN_KEY` needs no lease, so an operator can always look at a node that is cut off.

**A stricter lease came later.** With the directory's majority on the smaller side of a partition, the larger side
[honoured a key](bugs/revoked-key-works-on-the-larger-side.md) that was revoked there. So a key now needs the word of the directory's
nodes, and the lease from peers serves only for reading the cluster's state.
While a cluster still has nodes of 0.2, which answer no ping and name no version, the lease only proves recent contact.

# Memory for each gateway

A gateway that is down keeps its checkouts in memory. With [one count of bytes for a shard](memory-in-bytes.md), it could [shut out another gateway's orders](bugs/one-gateways-outage-fills-the-memory-share.md) or [its expiries](bugs/other-gateways-outage-loses-shipped-legs.md), and moving a threshold only chose which.

## Waking

| Option | Verdict |
| --- | --- |
| One index, woken under a lower threshold | Built in 1b118caa, and replaced. Orders went on, and every expiry stopped |
| Put holds with shipped legs in the urgent index | Not built. Challenges or shipped legs at the silent gateway would block that one |
| Park a hold again if its gateway has no room | Not built. It is still due, so the backlog would be rewritten without end |
| **An index for each gateway** | Chosen. A silent gateway's backlog stays on disk, and is never read |

What was parked before the upgrade is parked once more when it falls due, in its gateway's index. Only its entry could have moved, but the console's list needs an index's positions in ascending order.

A command that wakes checkouts now carries its limits in bytes, and looks at them after every eight. Before, each woke 64, which may be 5.7 MB, and several could be on their way.

## Room

| Option | Verdict |
| --- | --- |
| Equal shares | Not built. A cluster with a standby gateway would lose half of its room |
| A gateway gets a fraction of what the others leave, as with calls | Not built. Cancels go on to 33% and orders stop at 25%, so even two thirds would leave a healthy gateway 2% of the heap, and two silent ones none |
| **A part of each limit for each gateway, and the rest in common** | Chosen. It holds however many are down |

The parts are a quarter of each limit in all. With two gateways, orders are taken while all checkouts have under 21.9% of the heap, or their gateway's under 3.1%. With one, nothing changes. Checkouts that are being timed out are counted by the leader, and no more holds are woken once a gateway's have its part of 12.5%. So heavy sales no longer hold up expiries.

## What is still shared

- The cap of 100,000 open checkouts on a shard. [Refunds and payouts have parts too](bugs/one-gateway-fills-the-room-for-transfers.md).
- A new leader doesn't count the voids that it inherits as being timed out. They count in the shard's and the gateway's bytes.
- A checkout from before 0.5 has no gateway recorded, and counts for the first.

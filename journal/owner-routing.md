# Sending calls to their owner

**Problem.** A call that reaches any node is forwarded two times in three on three nodes, and nearly always on more. In the simulation of 201 nodes, clients that knew the owner saved a third of the messages.

| Question | Options | Chosen because |
| --- | --- | --- |
| What a client learns | The whole placement; a header on each answer; **from each node, the ids that it leads** | Nodes don't know the URLs under which clients reach them. A header can't help an id's first call, which is the submit |
| When the Java client asks | On a timer; if told to; **after every 200 calls that a node has served** | It needs no thread and no setting, and a command or a quiet shop never asks |
| A stale answer | A redirect; **forwarding, as for any call** | Nothing new can go wrong. The node that gets the stray calls is soon asked again |
| The load tool's default | To the owner; **to any node** | Most clients are behind a balancer, so those figures come first |

The client may use none of the product's code, so `Owners` states the two hashes of an id again. `OwnersTest` compares it with the placement after splits.

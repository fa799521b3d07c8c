# Declaring and checking a gateway's profile

## The problem

The protocol was written down nowhere in the project, and its profile was a constant. So a real gateway needed a fork, and nothing could tell whether
an adapter kept what it declared.

## Where the profile comes from

| Option | Fault |
| --- | --- |
| The adapter serves it | It would be one more call that must succeed before any payment. Old gateways answer 404, which would have to mean the standard promises, and so would a misrouted proxy |
| A file for each node, and no more | One forgotten flag silently restores the standard promises, and pays twice |
| The weakest ever given, kept for good, like the key's lifetime | A typo would cost the 60 s promise for the life of the cluster |
| **A file, which each start also stores in the cluster. A node goes by the weaker of the two** | A node that restarts with an old, stronger file uses that. An operator did declare it |

`declared-profile` tells one node once, at a gateway that completes an operation 100 s after storing its error. With the sharing planted out, seed 1 pays twice.
A stored profile is trusted as it is. Only nodes write it.

## The check

It speaks through the nodes' own HTTP client and feed reader, but has its own requests and judgments, since those of `HttpGateway` hide what it must see.

A request that is held up can't be told from a slow answer, so it doesn't time answers. It does what a node would: it sends one copy of a capture, looks for it at the moment from which
a node takes absence for proof, and then keeps looking. A slow checker can miss a breach that way, but never invents one. From outside it can't cause the faults that
two of the promises are about, so it says `untested` when it met none, rather than `passed`. A hook for faults in the protocol was the alternative, and would have tested the hook.

The simulator had no way to break `lists_captures`, the rule for stored errors, or the void of a challenge, and gained a breach for each.

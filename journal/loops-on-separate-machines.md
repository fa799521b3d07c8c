# The payment loops on separate machines

**The question that only separate machines can answer.** Packets are nearly free on one machine. Do [the payment loops](payment-loops.md) still gain where each packet
costs the node's own cores, and which hops are then the longest? The smallest cluster that shows it is three servers of four cores, with three machines for the gateway and two for the load.

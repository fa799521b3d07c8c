# Many machines, few ledger leaders

**The questions that only separate machines can answer.** On 480 machines a typical checkout spent 1,722 of its 1,958 ms between the outbox and the ledger's answer. By arithmetic, no node relayed there,
so each ledger leader read and wrote a packet for every batch. Is that the cause, and do relays or more ledger shards end it? On 24 machines of four cores, do twelve ledger shards set the capacity?
After the fix: is the typical wait within twice the floor's on 300 machines, which is about the fewest at which the old build relays nothing at 25,000 a second?

# both-namesakes-stop

**Found by** the simulation: seed 131 of `faults`. **Fixed.**

**How it showed.** Two live processes had one name. After the cuts healed, both stopped within 123 ms, each saying that another live node had its name. The cluster was left a node short. No data was lost.

**Cause.** `Rivalry` stopped a process at its third lost claim on any one shard. On each shard the two lose by turns, but the shards' turns are independent. One process lost first on shards 0 and 3, and the other on shards 1 and 2, so each reached the limit.

**What failed.** 0.7.0 let only the node's first shard stop it at the third loss, and the others at the sixth. That made it rarer. With no contest on the first shard, both still stopped in 4 of 9 simulated contests.

**Fix.** One of the cluster's settings says which process keeps the name. A process that keeps losing asks the directory to replace the value that it saw at its first loss, and stops only for a later value that is the other's.
So both can't stop. In the same 9 contests one did each time, after 3.1 s where it was 6.7 s. The newer process asks sooner, and one at an address that isn't listed never asks, so this agrees with the directory's own refusal.

| Also considered | Why not |
| --- | --- |
| Rank the two by the random bits of their claims | It needs no directory. But the old process would win half of the time, though the address leads to the new one |
| The loser asks for leave to stop | If the winner leads the directory, the loser sends that to its own address, and never gets it |
| The directory records the newest run | It never ends if only the older can reach the directory |

**Cost.** The contest goes on while the directory has no leader. Each contested name leaves one setting.

**What is left.** With three processes of one name, two may stop for a third that has just died. And a process still stops by itself once its peers have reached another at its address for 40 s, whatever this setting says.

**Tests.** `RivalsTest`. Also, `faults`, `namesakes` and `five-namesakes` fail if no process keeps the name.

# Sealing a segment once

**Problem.** A busy node puts its sealing off until 4 GiB wait, so no short benchmark sees it. From about second 300 of [the opening](the-opening.md) it took 25 µs a checkout, and a sale of hours always pays that.
All three replicas compressed the same bytes, and made the same file.

**The limit** is one compression, and two checks that a copy stands for the replica's own records.

| For a byte of `sale-real.json`'s history, in one profile | ns |
| --- | --- |
| zstd | 4.7 |
| Expanding it again, as a check | 2.8, of which UUIDs 0.6 |
| Packing UUIDs | 2.3 |
| Reading, checking and hashing the records | 1.1 |
| **All, with copies** | **12.0** |

## Options

| Option | Result |
| --- | --- |
| **Pack UUIDs by the word** (91778e55) | 8.9, 10.5 and 10.8 ns a byte before, and 7.3, 8.4 and 8.4 after, in turn. The files are the same size and have the same ids |
| **Take a peer's file** (ba99d391) | Checking it takes 1.3, 1.3 and 1.6 ns a byte. Sending it is extra |
| Drop the check by expanding | Not built. It is all that stands between a fault in this code and lost records |
| A lower level of zstd | [Measured before](segments.md#blocks): it gains 5% of zstd's time |
| Take the file on its id alone | Not built. A replica whose history differs would replace the right records with its own |
| Copy when idle too | Not built. An idle replica has the CPU, and a backlog of gigabytes would then fill the network |
| Use the messages of a move | They read the next segment ahead and keep up to eight for each shard, which is too much memory for something that never ends. A new message reads a piece and keeps nothing |

**Who goes first.** Three nodes reach their limit together, so merely asking the peers would find none with the file. The preferred leader therefore seals at one segment of arrears, and the others ask at three.
At six they stop waiting, so a dead or distant peer needs no timer. A replica that is short of disk never stays behind.

**One file now serves all replicas.** A bit that flipped between a block's check and its checksum would have reached all three. So the check now expands the block as it is stored.

## In a sale

`sale-real.json` at 7,000 a second on three one-core nodes, with three shards of each kind, and seconds 46 to 70 profiled. The builds' limit was lowered from 4 GiB to 128 MiB. The machine was shared, each row is one run, and every audit was clean.

| µs a checkout, three replicas | Sealing | Of which zstd's compression | Writing the files | TLS and sockets, for everything |
| --- | --- | --- | --- | --- |
| Before (d8d28b9a) | 26.7 | 13.1 | 0.8 | 62.5 |
| Both changes, with the mistake below | 24.0 | 12.6 | 0.8 | 65.8 |
| Mended (3e079b4c) | 19.3; 17.2 | 7.4; 6.3 | 1.2; 1.2 | 68.8; 68.9 |

In the last run the log showed who sealed: while the sale lasted, no replica but the first was left to compress. The first two rows wrote a third less, so we think that their starved workers fell behind, and that equal work would have cost about 38 µs.
We didn't count their segments. **The gain is thus 8 µs as measured and perhaps 20, less the sending.** Sockets vary by 6 µs between like runs, so we can't say how much of the last column's rise that is.

**A mistake that only real processes showed.** Arrears were counted from the moment at which the node passed its limit. A young shard has nothing old enough to seal, so its arrears passed six, and it never waited for a copy again. `BusySealingTest` now has such a shard.

## Costs

- Each replica that takes files receives about 550 bytes more for a checkout, beside the log's 1,010. That also crosses zones and regions.
- It keeps two more segments unsealed, which is 8 MiB, and at most five.
- No test gives a replica the file of a history that differs. `BusySealingTest` covers a damaged file and a dead peer.

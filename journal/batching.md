# Fixed against self-clocking batches

These are [speed runs](README.md#reading-older-entries) from before 0.3. Pacing was built in c4653ee, and removed in ed4ce2d.

A wake-up with its read and write costs 60-150 us here, so we expected pacing to win. It saves CPU, and loses on the number
that counts:

| | Workload | CPU a checkout | Added p50 / p99 | Stolen |
| --- | --- | --- | --- | --- |
| Self-clocking | peer 45,000 | 201 us | 80 / 212 ms | 7 s |
| Lanes nap up to 1 ms when busy | peer 45,000 | 183 us | 170 / 397 ms | 13 s |
| Rounds on a 4 ms beat | sale 25,000 | 418 us | 71 / 166 ms | 1 s |
| Lanes nap up to 1 ms when busy | sale 25,000 | 356 us | 142 / 259 ms | 41 s |

The self-clocking sale in that series lost 119 s to the host and is useless; [the 66 / 186 ms with G1](collector.md) is the nearest. That a
1 ms nap added 90 ms was the real finding: a checkout crosses between threads some fifty times. Self-clocking only spends
CPU that would be idle, so CPU a checkout falls as the load rises, and overstates the cost below the peak.

# How many reactors on four cores

These are [speed runs](README.md#reading-older-entries) from before 0.3.

Added p50 / p99 in ms, with seconds stolen:

| | Four lanes | Three lanes |
| --- | --- | --- |
| sale 25,000 | 72 / 177 (115); 109 / 319 (163); 61 / 154 (54) | 31 / 106 (11); 42 / 184 (40); 45 / 232 (49) |
| peer 45,000 | 29 / 103 (0.5); 147 / 484 (130) | 30 / 190 (2); 73 / 334 (39) |

The evidence is weak, since the four-lane runs happened to lose more to the host. Three had the lower median in four pairs
of five, so the fourth core is left to the log and the compiler. An earlier try of three lanes gained nothing, with four
leaders to spread over them; `init` now gives each lane the same number. Touching the heap at start changed nothing that we
could see.

[Later runs](stalls.md) reversed this: a node has a reactor for each core.

# Why a long run's last minute is slower

These are [speed runs](README.md#reading-older-entries) from before 0.3.

It was slower in both 15-minute runs of 0.2.0. We suspected the heap, and compaction. A third run, of 1e8ae2c, was profiled for 40 s on one node in its
third and its fourteenth minute. We spoiled its end by mistake, so it has no verdict. Pauses stayed at 14 to 17 ms throughout, and the heap after
them grew by 50 MB. Only two things took a larger share of the CPU:

| Share of a node's samples | Early | Late | Why |
| --- | --- | --- | --- |
| Looking an id up in the index | 4.7% | 7.7% | A new id is checked against the filter of each of a shard's tables, and there are four or five by then |
| Writing files | 1.0% | 2.7% | Nearly all of the rise is the kernel clearing new pages for its cache, which is slow on this virtual machine when they have never been used |

That is about 5% more CPU, which matters only to a node near its limit. The first part is bounded by the number of tables, which compaction holds at about six.
It is mostly the price of [keeping the filters in a cache](index-memory.md), and we left it: the other choice was memory that grows for ever.
The host mattered more. While it stole 30 to 50 s a minute, a typical second's submit p99 was 33 to 45 ms, and it was 29 to 32 in the later minutes, when it stole under 5.
Of three whole runs, only the one in the host's fast hour passed: 30 and 41 ms added at p99 early and late, at d074b9e. 758b1f1 gave 120 and 174, and 0.2.1 gave 116 and 152.

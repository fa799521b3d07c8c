# slower-disk-keeps-an-overload-alive

**Found by** a model-written test of admission in virtual time. It hasn't been shown on real processes.

**How it showed.** A node's saves came to take 80 to 160 ms just as an overload began. Once the load had fallen to four fifths of its capacity, it went on refusing three orders in four, with its loop idle.

**Cause.** In overload, a queue learned that saves are slower only while its pace was under its average of the last half minute. A young node's average is low, and so is any node's after a long overload. The room then stayed too small for the disk, and the refusals kept the overload alive.

**Fix.** A queue also learns while its node's turns show time to spare (`SpareTime`). [Another bug](slow-nodes-take-more-than-they-finish.md) needed those turns measured too.

**Cost.** None beyond that bug's.

**Test.** `FullLoopTest.refusalsEndThoughTheDiskHasSlowed`.

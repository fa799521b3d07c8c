# A node that starts took every core

These are [speed runs](README.md#reading-older-entries) from before 0.3.

An outside checker's node-down run at 500 a second, with everything on the same eight cores, added 120 ms at p99. Of its 186 slow checkouts, 182 were
held up in the two seconds after the killed node was started again, and the checker's own timers stalled then too. The JVM touches its heap with
a thread for each core. That takes 0.1 s on pages that the host has backed, and took 1.4 s on fresh ones. One thread took 4 to 7 s, which is too slow for a restart, so it is now four
at most (758b1f1). The same run then added 46 ms. That is one run each, and whether a start meets fresh pages is chance.

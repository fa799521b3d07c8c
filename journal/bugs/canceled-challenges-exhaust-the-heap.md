# Cancels of orders that waited at 3-D Secure exhausted the heap

**Found by** a model-run test of [the bound on memory](../memory-in-bytes.md), on real processes.

**How it showed.** A shop canceled 15,000 large orders that waited for their shoppers, while the gateway was silent. A node with a heap of 600 MB exited, and again after a restart.

**Cause.** Only the cancel of a hold asked for room. A challenge waits on disk too, and comes into memory until its void ends.

**Fix.** The cancel of any checkout that waits on disk, and has something to void, asks for room. Beyond that it gets 429.

**Test.** The suite `full-heap-voids`.

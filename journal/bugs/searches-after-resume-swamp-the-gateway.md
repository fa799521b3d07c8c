# searches-after-resume-swamp-the-gateway

**Found by** a model-run test of the operator's tools.

**How it showed.** Between `recover --resume` and `--finish`, 400 checkouts a second met a gateway that takes 300 calls. Under one a second was accepted, and some of those took over 60 s.

**Cause.** Each unknown id was searched for before admission saw the request, so the refused ones used up the rate limit.

**Fix.** The read that asks the shard whether it knows the id now also asks for admission, and only admitted work is searched for. Its write, if it comes within 2 s, isn't asked about again.
Asking twice was the first idea. But the many first askers would take each place as it frees, and the few writes would find none. With the same load, 50 a second were accepted, and the slowest took 9 s.

Before the resume nothing is accepted that could be late. The recovery's own searches then have only their pauses and a cap on those in flight, and a small gateway refuses many of them.
That is no fault: in the simulation, three leaders offered 100 to 450 searches a second to gateways that take 10 to 100, and ended about as soon as those limits allow (`SearchesBeforeResumeTest`).

**Cost.** One more query between nodes, from the level of 0.4. After the resume, a request that is sent again can get 429 like a new one.

**Test.** `BacklogAfterResumeTest`.

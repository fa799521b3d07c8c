# silent-gateway-exhausts-open-files

**Found by** a model-run test of 0.5.0.

**How it showed.** An HTTP/1.1 adapter went silent for 25 s at 3,000 checkouts a second. All three nodes, which could open 2,048 files each, exited with "Too many open files".

**Cause.** Each HTTP client allowed itself 4,096 connections, for each event loop and server. Clients of the API had half of the limit, and unproven peers 2,048 more. Nothing limited the sum, and the log's next file couldn't be opened.

**Fix.** `OpenFiles` is the process's one budget, and every HTTP connection draws on it where it is dialled or accepted. A destination may hold only as many files as stay free, so no number of sick ones takes all. Unproven peers get a sixteenth of the limit. A node with too low a limit refuses to start.
The bound on open calls, which protects the heap, had the same flaw: it was for each gateway. Gateways now share one.

| Considered | Verdict |
| --- | --- |
| Work out what storage needs, from the numbers of shards and index files | Both change while a node runs, and the next user of files would be forgotten. The budget counts the process's open files once a second instead |
| A fixed share for each destination | With 100 gateways and 16 webhooks, the one busy gateway would get under 1% |
| Let storage wait for a file, as it does for room | Event loops read the history, and are also the ones that would close the sockets |

**Cost.** Under a low limit, an HTTP/1.1 gateway gets fewer calls at once, and clients get fewer connections: each at most half of what is spare.

**Test.** `OpenFilesTest`, and `GatewayBudgetTest.theOpenCallsOfAllGatewaysAreBoundedTogether`.

# console-shows-impaired-node-as-serving

**Found by** a model-run test of the console.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A node with a wrong gateway key was green, and counted in "3 of 3" | The map ignored `impaired` and `failing_checks`, and the overview had neither | The overview has both, from the gauges that it already gathered. The map and the sandbox share one rule |
| With no leader, open and stuck checkouts read 0 | Only leaders count, and a sum over none is 0 | Such counts read "Unknown" or "or more", and an empty list with silent shards no longer says that there are none |
| If the page's own node died, old figures stayed green | A notice was added above them. A node that hung gave none for 15 s | The page loses its green, after 5 s at the latest |

**Test.** `console/test/health.js`.

# retry-after-hides-slow-refunds

**Found by** a model-run test of the fix of [stuck-refunds-and-strays-keep-refunds-out](stuck-refunds-and-strays-keep-refunds-out.md), which made it worse. It is **open**: no fix has been tried, and it has no test.

**How it shows.** A gateway takes 30 refunds in each 10 s, and sends `Retry-After`. In three runs 15, 7 and 7 accepted refunds were pending after 60 s. Before that fix it was 0, 0 and 2.

**Cause,** from reading. `GatewayBacklog.isOftenRefused` remembers about a second. The refusals come late in a window, and the successes early in the next.

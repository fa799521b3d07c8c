# Opening a connection before it is needed

**Problem.** In [the opening's first seconds](where-the-time-goes.md), the slowest checkouts spent half of their time on the way to the gateway. A client opened a connection only once all others were full, so every call
then waited for a look-up and two handshakes.

**Choice.** Each sweep projects the last rise in open calls 400 ms ahead, and dials if the streams would run out (`StreamForecast`).

A throwaway benchmark raised one client's rate from 200 to 8,000 calls a second within 2 s. Its server answered in 500 ms, each new connection took 150 ms, and connections were replaced after 8 s. There were three runs of 30 s each, on a busy machine.

| Option | Calls of the burst that were over 60 ms late | Connections opened |
| --- | --- | --- |
| Dial when all are full | 9.2%; 8.0%; 7.8% | 19; 19; 19 |
| Keep half a connection spare | Not built. Calls take the connections in turn, so a spare one would cost packets all day | |
| Project the calls on connections that take more | None | 27; 25; 25. Each replacement looked like a burst |
| **Project the calls on all connections** | **None** | 20; 19; 22 |

**A wrong guess.** We expected the replacement of old connections to stall calls too. It made at most 0.3% late, with or without the change. With 100 streams on a connection [it did stall them](bugs/renewal-stalls-gateway-calls.md), and a twelfth of the streams is now kept spare.

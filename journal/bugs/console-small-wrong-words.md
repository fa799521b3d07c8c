# console-small-wrong-words

**Found by** a model-run test of the console.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After Capture it said "authorized" | It quoted the status of a capture that had only begun | It waits up to 5 s, and otherwise says that the capture is under way |
| A run's preview left out a hold on all | The preview counts only sellers' own holds | The dialog says that the run will wait |
| In an outage the overview flipped between Down and Degraded | Between two timeouts no call ends, and that counted as degraded | It counts as down. So that a quiet gateway never does, an operation that is known to be pending is no longer an unknown outcome |
| Read-only and support keys got the live link of a challenge | Every reader got the whole checkout | Only `checkout` and admin keys, and events, get `action` |
| A support key could read a leg's pending funds | Its scope took every path under a checkout but `/entries` | It gets 403 there too |

**Cost.** A program that reads `action` needs a `checkout` key, or the event.

**Test.** `console/test/true-words.js`, and `GatewayHealthTest` for the overview.

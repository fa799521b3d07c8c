# Four changes couldn't be repeated rightly from their audit events

**Found by** a model-run test on real processes, and the last by reading. **Fixed** from level `V0_8`. Earlier records stay as they are.

| Change | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| An adjustment that debits tax | Its event had no `request`, so a restore lost it | The request was signed on the claim of the tax, which writes no record | The adjustment carries it, also when the home shard delivers it |
| A schedule with no `first_at` | Its repeat got 422 | The shard chose the first time, after the request was recorded | The node chooses it, and adds it to the recorded request |
| The rejection of an approval | The request waited again | Its command wasn't signed with the request | It is, and so is a reopening |
| A remittance that failed | Its repeat would have been posted | Its record had a request like any other, and only the manual said to leave it out | It has none |

**Tests.** `RestoredBooksTest`, and the suite `lost-books`, which repeats every record's request. `EveryWriteTest` fails for a write of the API that is neither in that suite nor accounted for.

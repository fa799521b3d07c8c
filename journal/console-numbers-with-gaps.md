# The console's numbered ids, beside approvals

**The problem.** The console numbers its requests about one thing 1, 2, 3, so that a repeat from any browser gets the id
of a request that is still on its way. It finds the last number by a binary search, which needs every lower number to be
in use. A request that awaits approval has saved nothing, so [the next request took its id](bugs/console-shares-an-id-with-an-approval.md).

**The options.** Only the last was built, so the others have no figures.

| Option | Why not |
| --- | --- |
| Skip the numbers of open approvals, and change nothing else | A rejection leaves a gap. The search stops there and misses a later payout whose answer was lost, which is then paid twice |
| A series of numbers for each key | One key's second request has the same problem, and a repeat with another key isn't caught |
| Store the path of every approval, so that its number stays used | It is exact, but needs a new record, a new query and a feature level, for the console alone |
| Skip them, bound the gap, and look beyond it | Chosen |

**The choice.** A request is sent only within 17 of the last number that is in use, so a search that looks at the next 16
numbers beyond a free one misses nothing. That costs 16 reads in parallel when a dialog opens, and limits the requests
about one thing that await approval in a row to 17.

**What is left.** If a request is still on its way, and the approval below it is rejected at that moment, a repeat could
take the lower number. The browser that sent it remembers its number and doesn't. Another browser would.

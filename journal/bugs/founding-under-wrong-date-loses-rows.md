# A wrong `Date` at the founding hid Stripe's transactions (fixed)

A model-run test on real processes found it after [the first fix](stray-date-blinds-stripe-feed.md). A proxy dated every answer 60 s ahead
while the cluster was founded. A dispute of that minute was never booked, and two captures stayed open breaks.

The log's start came from that date, and no reader goes back beyond the start.

The log now starts at the account's newest transaction, whose date Stripe itself wrote. If there is none in the last five minutes, by the
node's time of day, it starts five minutes ago. The transactions of its first second are logged without rows, so nothing from before the
cluster is booked. The founding takes two reads, or more if that second fills a page. No format changed.

Going back a fixed time at each rewind wasn't built. It would book an earlier system's rows, and an idle cluster may never rewind.

A cluster that is founded below level 0.8 still starts at the answer's date. `FoundingTest.aDateThatIsAheadHidesNoTransaction` shows the fix.

# A period's summary is the difference of two saved sums

**Decision.** A ledger shard counts entries' amounts by currency, gateway and kind. Before the first entry of each quarter hour it appends
those sums and its accounts' totals to its history. A summary finds two of them by a binary search of the index, so it takes no
memory that grows, and a quiet shard writes nothing.

Sums are by kind, and the API groups kinds into figures. So a figure can be redefined without a new stored form.

Entries from before the upgrade are read when a period has any, starting from the totals of its first UTC day. Counting them
during the upgrade would have been one command that reads the whole history.

`verify` recomputes each saved sum, and the running one, from the entries.

# split-hides-open-breaks

**Found by** a model-run test of reshaping.

**How it showed.** While shards split, lists of breaks came to their end with open ones left out, in one call and page by page.

**Cause.** Between the parent's giving ids up and the child's taking them over, neither listed their breaks. And a newest-first cursor marked a child that was still empty as read to its end.

**Fix.** A query to all shards says which children its sender takes to own their ids (`Coverage`). A shard that knows otherwise answers 503. The cursor leaves a filling child unread. The status of reconciliation is checked in the same way.

**Cost.** Those lists and the status get 503 from when a parent gives its ids up until the node hears that the child has them, which needs the directory. A list may repeat breaks that have moved. The check is made from level V0_4 on.

**Test.** The suite `split-lists`, with the planted bugs `coverage-unchecked` and `filling-child-exhausted`.

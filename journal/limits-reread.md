# The limits that were called sound, read again

**Problem.** [The fault model](fault-model.md) lets some losses and waits stand, each with an argument. An argument can hide a fix that nobody wanted to build. So a model read five of them again, and asked of each
whether a fix is left that needs no new service, option or mode. All of this is reasoning. The builds that failed earlier are in the linked entries, and nothing new was built.

## Most nodes crash, and one stays dead

[Two of three](bugs/majority-waits-for-operator.md), or [four of five](bugs/four-of-five-wait-for-one-dead.md), wait for `start-without`. **There is no fix that keeps every commit.**

The argument's other history needs one node on an older disk. Since 0.7 a file copy breaks its folder's seal, so only a block snapshot is left, and the guarantees assume those away for *most* disks. That looked like an opening: trust an intact seal, and go on.
But this history needs only *one* snapshot, and one old disk is within the promises. Going on would trade a wait for a lost hold, which is the wrong way round.

A synchronous archive could tell the histories apart, and skipping the silent peer on its word gave two leaders. Making that safe takes a seal on the store, a new epoch and a directory rebuilt from the archive. That is `restore --take-over`.
Starting it unasked would let a partition that hides one node end the live cluster on its other side. It would be a new feature, and a person should choose it.

## Snapshots of most disks, and exact clones

[Old disks](bugs/all-old-disks-deny-sales.md) lose writes that left no row, and [a clone](bugs/replaced-machines-vouch-for-each-other.md) can form a second majority. **There is no fix without a witness outside the nodes,** which a synchronous archive is.

The one idea left was to search the gateway before each 404. It would turn the read of a lost hold into a 503, but bring nothing back: the search has no legs or sellers. Lost cancels, refusals, adjustments and revocations would stay as wrong as they are.
Nothing ever ends the doubt, so after any power cut every unknown id would cost a gateway call for ever, and would get 503 whenever a gateway is down. A mistyped id in a loop would then use up the rate that sales need.

## What a lossy restore lacks

[Work that made no call](bugs/restore-silently-drops-traceless-work.md), [first answers](bugs/restore-changes-answers.md), [the card of a hold from before 0.5](bugs/lost-order-lends-its-hold.md) and [the end of a store that was put back](bugs/archive-tail-loss-is-unseen.md)
exist nowhere that survives. **There is no fix.** A restore can only say so, and hold money until an operator answers, as it does.

[A slow trailing store](bugs/trailing-archive-loses-more.md) is different, since refusing work would keep the five seconds. That was built, and refused 17 to 52% of checkouts. As an option it would be a third kind of archive, which stops with its store as the synchronous one does and still loses five seconds.
Whoever would choose it is better served by the synchronous one.

## Tokens on disk, certificates and webhooks' addresses

**These are features that the product lacks, and no promise is broken.** The manual states each.

| Limit | What a fix would take | What covers it today |
| --- | --- | --- |
| Folders and backups hold card tokens in the clear | A key that is kept apart from the disk, its rotation, and a rewrite of a history that is never rewritten | Encrypted volumes. The archive is encrypted |
| A certificate can't be revoked | A list that reaches nodes which are cut off | A peer also needs the cluster's secret, which can be changed |
| A webhook may point at an internal address | A list of what is allowed. No default is right, since most receivers are the marketplace's own services | Only an admin key sets a webhook, and an outbound proxy can filter all but loopback |

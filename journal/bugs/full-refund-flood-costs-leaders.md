# A flood of full refunds of large carts shuts checkouts out

**Found by** a model-run test of [the shares at the node](refund-flood-shuts-checkouts-out.md), on real processes. It is **open**.

**How it shows.** Three one-core nodes sell 500 orders a second, and a job offers 2,000 full refunds a second of carts with 50 legs. Only 30% of checkouts are accepted, and four shards have no leader. All is well within ten seconds of the flood's end.

**Cause.** The shares and the size of a batch count commands, and one of these makes 50 refunds. An image also encodes every open refund in one turn, which took up to 426 ms. And a part counts for 1 KB of memory, though it has the request's metadata.

**Left to try.** Weigh such a write by its legs.

**Test.** None in the build shows it yet.

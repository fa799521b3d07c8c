# The gateway states its account and its profile

## The problem

A key that is replayed at another account moves money again, and the protocol had no name for an account. So nodes inferred one from the first row of the feed, its first reference, the address that first answered,
the newest sale, an open hold, an open call and the keys that nodes had used. `--confirm-gateway` overruled them, and `TwinFeeds` counted rows once when two names turned out to be one account. A trial guessed whether keys can be closed.

Four bugs stayed open, and each had two histories that those signs couldn't tell apart: [an unused account](bugs/wrong-account-passes-identity.md), [a second name](bugs/retired-twin-disables-the-live-gateway.md),
[a lost first call](bugs/lost-first-call-stops-the-cluster.md) and [awkward first rows](bugs/addresses-in-first-rows-stop-payments.md). Model-run tests on real processes showed the first two: a card was authorized at two accounts, and 500 was booked as 1,000.

## The decision

`GET /v1/profile` is required. The first account that a gateway states goes into the cluster's settings, in one compare-and-set over all bindings, so two names can't both get it. Every other request names it in `Tpay-Account`.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Who checks the account? | The gateway, on each request. Nodes also read the profile at a start and every 10 s | A check at the start alone misses a swap behind a running node. The planted bug `account-not-named` is that design |
| May a started node call before it has read the profile? | No | The header would protect it, but an adapter that was rolled back ignores the header |
| What does a 421 prove? | Nothing but that the profile must be read again | It says that this copy did nothing, and nothing of earlier ones |
| Where do the terms live? | In the settings, as the weakest that any node has read | In each node's memory, a restart during an outage wouldn't know how long keys last |
| When does a stronger promise hold? | Once every member has read it, by the `SharedTerm` that flags already used | If the latest read won, the terms would flap while adapters are replaced one by one |
| How is the level held? | A node's heartbeat claims only 0.6 while a gateway is unbound | A rule in the directory's leader would need it to know of gateways |
| Can a binding be changed? | No. Add the other account under a new name | "Nothing is open and the feed is empty" is the guess that this replaces |
| Can a gateway be added while it is down? | Yes, unbound. It gets no call until it is bound | Refusing was built first, and broke a documented use |

A running node takes three refusals in a row to mean that there is no profile, since one stray 404 from a proxy would otherwise stop its payments.

## Clusters from before

They bind an account only if it fits what they recorded (`RecordedIdentity`). We first kept only the rows and the newest sale, and deleted the search for an open hold. That was wrong: a cluster with only holds would have bound whatever answered at its address,
for good, where 0.6 refused it. The search came back as `BookedHolds`, without its guesses about unanswered calls.

**What that can't see.** An earlier release has had no answer to any payment at a gateway, a first call is open there, and the upgrade also swaps the account behind the same address. Nothing on record tells the two apart. Let open calls end before changing an adapter's account.

An old cluster with two names for one account binds the one in use, or else the earlier. The other gets no calls and holds the level until it is closed.

## What went wrong on the way

- The bindings are derived from the placement, and their reader asked the placement for the derived roster. The cache is a `ConcurrentHashMap`, which throws on such a nested update only when two keys share a bin, so founding hung in some test processes and not in others.
- The scheduler copied the lifetime of keys once a second. A first call could have gone by the flag's 24 hours where the gateway had just stated one minute. It now follows at once.
- A model-run upgrade of real 0.6.0 nodes showed that a node which had waited for its adapter turned ready as soon as any profile came, before that account was compared with the record. It made no call there, but a rollout would have gone on. A new profile now restarts the wait.

## Cost

Each node reads each gateway's profile every 10 s, and every request has one more header. Neither was measured. Adapters for 0.6 must be changed before the nodes are upgraded.

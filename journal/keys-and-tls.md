# Keys, TLS and bad input

## Where keys live

Every request checks a key, at about 100,000 requests a second, so a node can't ask a shard. Keys are in the cluster's
settings, which every node has. Settings are stored, gossiped and backed up in the clear, and that decided the rest.

- A key has 256 random bits and is stored as its SHA-256. A slow hash protects guessable passwords, which these aren't.
  A request costs one hash and one look-up in a map that its lane rebuilds when the settings change. Since 0.5, [a key that equals the last one](json.md#in-a-node) needs neither.
- The webhook secret must be read back, so it is encrypted with a key from `TPAY_CLUSTER_SECRET`. Deriving that from the
  first webhook secret would have broken as soon as an operator updated the variable.
- The router resends commands, and a copy can arrive seconds late. With "delete the setting" as revocation, a late copy of
  the creation brings the key back. A revocation is therefore a setting of its own that is never removed.
- The same race could pause intake again after a resume. Every change of a setting now has a random id, and the directory
  remembers the last 4,096.

The price is that a node which is cut off accepts a revoked key until it hears. Asking the directory on each request
would close that gap, and put the directory on every request's path.

## TLS

Netty's BoringSSL build does all three kinds of connection. The JDK's engine wasn't measured. Nodes still prove the
cluster's secret inside TLS, so a certificate that the same authority made for something else doesn't make a member.
Trust for outgoing calls is one variable for the whole process, which covers the gateway, webhooks and every command.

At the sale's peak it costs less than we expected, a few percent of CPU: [the figures of 0.2.2](figures-0.2.2.md#the-same-runs-on-three-commits)
have the run. Writes are batched already, so each record is large. An earlier try at base 2,000, on a busy machine, gave 1,240
and 1,202 us a checkout with and without, which said little.

## Trace ids

Unknown outcomes and compensation are logged by the shard's leader, and the trace id arrives at another node. Storing it
in the checkout would cost 16 of a checkout's 600 bytes on every replica, for ever. It goes in a separate message to the
leader's memory instead, only when the caller sent one, and a change of leader loses it.

## What fuzzing found

A test finds every `read(Decoder)` by reflection and feeds it seeded bytes. The `bad-packets` suite sends cut-off copies
of real letters during the usual faults, and `bad-requests` calls every route with odd input.

| Found | Fix |
| --- | --- |
| A letter with a negative length moved the decoder backwards and stopped the node, in every one of 16 seeds. Its comment said that no input could | Lengths are checked at both ends |
| 23 of the first 56 decoders threw something other than "malformed": impossible fees, empty numbers, repeated settings | Each is refused as malformed |
| The same empty number again, in decoders written minutes later | The reflection paid for itself |

Reading the code found the worst case. A malformed command was committed before anything decoded it, so it would have
stopped all three replicas, again at every restart. The leader now decodes a caller's command first.

A bad letter is dropped without an answer. Refusing it would be wrong: the refusal could be taken for the answer to an
intact copy that was committed. Two cases still stop a node on purpose: a committed command that it can't decode, since
skipping one would part it from its peers, and a whole answer whose body isn't what was asked for. Nodes trust what
decodes, so this is no defence against a peer that lies.

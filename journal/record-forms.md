# The forms of the order, the saga and the entry

**Problem.** Named gateways, funded legs and an audit trail each need new fields in the same few records. Each earlier field had come in behind a number of its own (100, 101, 110, 120) or a test for bytes left.
The gateway was stored nowhere. An entry's kind took its properties from its place in an enum, so a new kind that no saga waited for would have thrown in `apply`. And an order that uses nothing new had to cost no more, although it now names its key.

## Tagged fields

`TaggedFields` is a block with a length, whose fields are a tag and a number or bytes, as in Kafka's and Protobuf's forms. Unlike theirs it refuses an unknown tag: replicas that ignored different things would diverge, and levels
already ensure that a reader knows what it gets. A schema compiler was the other option. It would have given a second set of classes beside readers that must stay for ever.

| Record | At level 0.5 | Why |
| --- | --- | --- |
| Checkout | A new form: state first, then the key, the tagged fields, the order and the steps. [Its layout changed a little](checkout-views.md) before the release | It had to save bytes to pay for the key, and its flags came after the steps, where they could change nothing before them |
| Order | One more flag, for a block at its end | It was already bytes that are copied and decoded on demand |
| Entry, refund, payout, commands | The released form, behind a block if any field is set | A second form of an entry would have saved 2 bytes, for a second codec |

So only the checkout has two codecs, and a shard below level 0.5 writes the released one. A command's gateway and key are dropped by such a shard and not refused, or every checkout would get 503 for a moment of the upgrade.
Gateway 0 means the hash that older releases used. A cluster with one gateway stores that, which takes no bytes and stays true when it gets more.

A key is stored by name. A number would be shorter, but a restore can lose keys, and their numbers would then name others. Sales don't repeat the name, since they name their checkout.

## What it costs

One checkout shard and one ledger shard in one thread, with no I/O, against the build of 0.4.0. Orders have four legs, and the key's name has 9 characters. Bytes are of keys and values in the history, without its framing.

| | 0.4.0 | Level 0.5 |
| --- | --- | --- |
| Short ids: the checkout, and its entries | 214 and 228 bytes | 205 and 228 |
| A UUID, four metadata fields, and pending funds with their release | 355 and 2,310 | 346 and 2,310 |
| The `Submit` command, in the log only | 84 | 97 |
| Three commands, two decoded replies and the posting: the tenth percentile of rounds, best of six turns in one JVM | 6.7 us | 7.0 us |

The new form saves 3 bytes for each operation that succeeded at once, and the deadline. That pays for a name of 9 characters with one leg, 18 with four, 12 for a manual order of four, and 5 for a declined one.

**Time is 4% worse in this loop,** which is 0.3 us of the 263 that a checkout takes in a cluster. The machine was shared, and medians moved between 8 and 13 us for both builds. The first version was 13% worse. It compared records to ask whether an entry had any fields,
and scanned the block for each absent tag. The loop asks every decoded checkout for a step, so it hides what the new form gains by decoding steps only on demand.

**A real order's bytes are not in the checkout.** Of those 2,310 in the ledger, entries take 852, links of trails 540, and the two records of each leg's funds 892. Each repeats the UUID, most of them in the key as well. Halving must start there.

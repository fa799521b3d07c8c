# JSON on bytes, and a request's way to its handler

**Problem.** A checkout brings about 14 JSON texts: an order, three views of it, and 4.75 gateway calls with their answers. In a profile by stage, the API, its routing and the
gateway's JSON took 68 of 327 us. Jackson's writer went through each name character by character, and its tree made a hash table for each leg.
With real orders, parsing the legs' `payable_at` took 11.4 us, twice as much as parsing the rest of the order.

**Decision.** One reader (`JsonReader`, `JsonValue`) and one writer (`JsonBuffer`) serve the API's requests and answers and the gateway's calls. The rules stay where they were,
in `Fields`, `Views` and `GatewayOperation`. Jackson still serves the command line, the client, the OpenAPI document and a few rare answers.
The load generator and the simulated gateway keep it too, so every audited run checks one codec against the other.

## The codec alone

These are ns for an order of 4 legs (306 bytes) and of 50 (2,882 bytes), in a loop, with a node's JVM options on a busy machine. Each is the best of 25 short rounds, and lists give separate runs.

| Option | 4 legs | 50 legs |
| --- | --- | --- |
| Jackson's tree, which the API used | 2,098; 2,243 | 15,164; 15,007 |
| Jackson's tokens, which gateway answers used | 1,655; 1,182 | 11,656; 12,457 |
| **A tree that points into the bytes**, with every value fetched | 902; 881 | 8,725; 9,367 |
| Jackson's writer, reused | 705; 668 | 6,306; 6,094 |
| **Names kept as bytes, and texts copied whole** | 489; 517 | 5,492; 4,803 |
| The same, with each name kept as three `long`s. It was not committed | 471; 483 | 4,913; 5,753 |

We expected the writer to be three times as fast, and it saves a quarter. The guess that short array copies were its cost was wrong too, as the last row shows.

A prototype wrote a plain checkout's view straight from its binary form, and left all others to a second copy of the view. That saved more, but each rule would have stood twice.

## In a node

These are us for an accepted checkout on three one-core nodes, by `./tpay bench --stages`, one run each. The machine's speed moved between runs, and other work changed other stages,
so the sagas' apply is given to compare with. The gateway's JSON includes `GatewayOperation` and `Fingerprint`.

| Build | Workload and base | HTTP | Route and key | API | Gateway's JSON | Sagas' apply | The time that the CPUs waited for the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before (5fdd8e84), overloaded | `sale.json`, 8,000 | 43.8 | 7.7 | 37.5 | 22.5 | 32.5 | 32 |
| [Our HTTP/2 codec](http.md#frames-and-hpack-on-byte-arrays) (804910d8) | 6,000 | 21.2 | 6.7 | 38.6 | 22.6 | 32.9 | 3 |
| This codec (3c02360a) | 8,000 | 18.1 | 5.5 | 25.4 | 13.2 | 30.1 | 0 |
| All of this page (b08a9400) | 8,000 | 14.0 | 2.7 | 24.5 | 11.5 | 31.7 | 13 |
| Before (db2c0e96), overloaded | `sale-real.json`, 5,000 | 51.8 | 11.4 | 77.8 | 24.3 | 54.6 | 13 |
| Both codecs, routes, keys and times (76a7ae9b) | 5,000 | 23.6 | 3.7 | 51.1 | 14.6 | 45.6 | 6 |
| All of this page (b08a9400) | 5,000 | 17.7 | 3.0 | 40.6 | 13.3 | 40.9 | 3 |

An overloaded run also pays for its refusals in the first three columns, which flatters the rows below it.

| Smaller change | What it gained in those profiles |
| --- | --- |
| Routes in a tree, a path that isn't cut into strings, and no hash for a key that equals the last one | 5.5 to 2.7 us. The key is compared in constant time, and forgotten when the settings change |
| `WrittenTime` in place of a pattern and the JDK's parser | 11.4 to 0.6 us, on real orders |
| A word-wise `Fingerprint` for a call's own answer | The gateway's JSON went from 13.2 to 11.5 us |
| `Metadata` as bytes, and deferrals by leg | Decoding real orders went from 22 to 11 us, over all stages. It is why the last row's apply is lower |
| `Encoder.text` by one copy | In a loop, 47 to 20 ns for a UUID, but 13 to 15 ns for eight characters |

## A gateway's answer without a tree

`JsonFields` keeps an answer's known fields by their places. `JsonReader` fills it, so the tokens, checks and limits are the tree's, and only the loop over the outer object is its own.
In a loop on a busy machine, reading a capture's answer of 249 bytes and its fields took 666, 450 and 691 ns that way. Through the tree it took 1,051, 940 and 1,123. A checkout has 4.75 answers, so it saves about 2 us, and stays.
Its own hash is gone (f2e6dcd8), since `ByteHash` does the same.

## What is checked

`JsonFuzzTest` compares both directions with Jackson, and agreed with it on 300,000 random and damaged texts. It found one difference on the way: half of a surrogate pair in a name, which is now refused.
The reader keeps Jackson's limits of 500 levels and 1,000 digits, and reads UTF-16 and UTF-32 as it does. These differ on purpose:

- Overlong and other invalid UTF-8 is refused.
- A gateway's amount with a fraction matches no call, where it was cut to a whole number. A string of digits still counts.
- A gateway's answer must be well-formed to its end, and not only as far as the field that is wanted.
- The writer gives a question mark for half of a surrogate pair, and doesn't check the order of its tokens.

## What is left

At 1 ns a byte, the API's JSON would take 2.2 us. At this point a view still decoded its checkout into objects and strings, and encoded those again. [Checkouts as views](checkout-views.md) ended that.

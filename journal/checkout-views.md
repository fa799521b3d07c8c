# Checkouts as views of their bytes

**Problem.** With HTTP/2, the JSON codec, the index and the tick done, the two largest stages of a sale were the sagas' apply and the API: 29 and 23 of 223 us. An open checkout was stored as bytes, but each command
decoded its legs and steps into objects and strings, on three replicas, and encoded them again. Each of its three answers decoded it once more. No method took over 3 us, and the leaders were `Decoder.number`, `Decoder.text` and the key's hash.

**Decision.** The rules stay where they were, once each, and what they work on became views.

| Part | Now |
| --- | --- |
| `Order` | A range of the record's bytes. One pass makes an array of its legs' places and amounts, and only when a leg is asked for. Its length is stored, so reading a checkout doesn't walk it |
| `Step` | A view of one word in `Steps`, which has the state, the attempt and the place of the gateway's id. What few steps have is in a second array, made on demand |
| The stored steps | "Open since the checkout began" takes 2 bytes, where it took 10. A mark ends them, in place of their length, so a final record is no longer than before |
| `Captured` | Its ids go from the command to the steps and the entries with no string made |
| `PackedMap` | One array of slots, a hash that takes a word at a time, and a put that reuses the slot of the look-up before it. Compaction reads only live records |
| A new order | The leader checks it, and commits it under a tag that says so |
| The view | Copies ids from the record into `JsonBuffer`, which every view now names. The adapter to Jackson's interface is gone |

## Options

| Option | Why not |
| --- | --- |
| A second path that takes plain orders from bytes to bytes | A prototype took 22% off its stages. This design takes about as much, and has no rule twice |
| Fixed slots for the whole state, changed in place | Not built. The header is six numbers and one object, and the cost was in the legs. It would also need a third form, since final records must stay short |
| Steps as objects, made only when touched | Not built. Counted on paper, it saved a third of the allocation, but still made two strings for each leg |

## What each step gained

**In a loop.** One thread applies 100,000 checkouts of 1 to 8 legs, with 8,000 open, a node's JVM options and no I/O. These are us for a checkout on one replica, or for one view: the best of 15 rounds, for each separate run on a busy machine.

| Build | Follower | Leader | View | Bytes allocated: follower; view |
| --- | --- | --- | --- | --- |
| Before (d31d7408) | 5.65, 5.19 | 7.30, 5.93 | 2.32, 1.92 | 7,513; 2,963 |
| Views and the new map (9e40a9fb), with entries on bytes | 4.16, 3.89, 3.18 | 4.21, 3.91, 3.88 | 1.62, 1.65, 1.70 | 5,818; 2,437 |
| A leg is found by its id's last byte (22f7b16a) | 3.23, 2.96 | 3.77, 3.77 | 1.55, 1.62 | 5,372; 2,437 |
| The view from bytes (dd637e42) | 3.01 | 3.51 | 0.96 | 5,444; 1,625 |
| Strings checked as they are copied (a87740d0) | 2.99 | 3.47 | 0.90 | 5,372; 1,649 |

**`Captured` by itself.** `Orchestrator` takes its ids from the command's bytes, beside the general path that makes an `Outcome` of each. Both end in `Step.settle` and `Checkout.follow`, which have the rules.
In a loop like that one, a follower took 4.03, 3.72 and 3.49 us with it, and 5.13, 4.88 and 4.51 without, side by side. On a much busier machine it was 4.28, 5.18 and 5.30 against 5.14, 5.39 and 5.46.
It also allocates 1.1 to 1.7 KB less on each replica, so it stays.

**In three one-core nodes.** These are us for an accepted checkout, by `./tpay bench --stages`, one audited run each. Other stages were changed in the same hours. HTTP's was hardly touched, and is given to compare with.

| Build | Workload and base | Sagas' apply | Outbox | API | Route and key | HTTP | The time that the CPUs waited for the host, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before (d31d7408) | `sale.json`, 10,000 | 29.3 | 6.4 | 22.8 | 2.2 | 13.6 | 40 |
| Views, map and screening (8c1a988c) | 10,000 | 22.3 | 4.0 | 22.2 | 2.2 | 14.5 | 70 |
| The view from bytes (dd637e42) | 10,000 | 23.9 | 3.9 | 17.7 | 2.3 | 12.6 | 40 |
| Routes, keys, and one check of a command (b24351b2), rehearsed | 18,000 | 17.3 on the node that didn't prefetch | 3.1 | 13.7 | 1.3 | 10.5 | 110 |
| Before (d31d7408) | `sale-real.json`, 6,000 | 40.2 | 6.1 | 38.4 | 2.8 | 15.9 | 60 |
| All of the above (6c4b2ba6) | 6,000 | 27.2 | 4.9 | 29.3 | 2.8 | 17.4 | 210 |

Against HTTP, the fourth row has gained about an eighth in the apply, and little in the API. The rest of its fall is the higher rate. The last row's apply leaves out its prefetching, which counts for another stage.

**Screening.** A random UUID took 602 to 766 ns. Testing the check digit before any pattern gave 392 and 447, and 982 in one disturbed run. We had blamed the patterns alone, but as much went on a mispredicted branch in the loop that counts digits.
With a mask in its place, a UUID takes 161 to 219 ns.

**What survives a collection** is no longer the checkouts. At 6,000 a second a node's heap had 299 of them as objects, beside 7,627 open calls. Applying still allocates 19 KB for a checkout, over all replicas, and its requests 13 KB.

**Capacity.** These are audited ramps of `sale.json` on three one-core nodes, in turn, on a machine whose other cores were busy with builds. 6c4b2ba6 also has that day's work on calls, the ledger and the feed,
so the ratio isn't this page's alone. **It misses the aim of 2.**

| Pair | 6c4b2ba6, a second | 0.4.0 | Ratio | Within 100 ms at p99 | The time that the CPUs waited for the host, ms |
| --- | --- | --- | --- | --- | --- |
| 1 | 20,333 | 12,500 | 1.63 | 13,000 and 6,167 | 330 and 160 |
| 2 | 17,667 | 10,833 | 1.63 | 12,333 and 7,167 | 270 and 230 |
| 3 | 19,000 | 10,500 | 1.81 | 13,000 and none | 240 and 970 |

One more pair ran side by side, against d31d7408, the build before that work. **It shows almost no gain by the ramp's own figure:** 16,567 against 16,100, with waits of 1,520 and 1,910 ms. The new build's ramp ended at a dip of two seconds, whose cause we didn't find.
At 16,100 a second it added 49 ms at the median, against 422. Its best three seconds accepted 20,079 a second, against 15,535, and it stayed within 100 ms up to 12,367, against 8,167.

At 18,000 a second a checkout takes 140 us, of which no stage has over 18. The node that reads the feed takes 7% more than the others, and so sets the limit.

## What failed

| Tried | Result |
| --- | --- |
| Fetching the slots and records of a whole batch before applying it. It is in b24351b2, and was removed in 7e27acd0 | Inside one run, the map took 1.8 us on the node without it, and 1.5 and 1.7 on the two with it. Their whole apply took 7.6, 7.2 and 7.6. The stage's own figure promised 2 us, because the fetching counted for another stage |
| Reading and writing long numbers without a loop, by `Long.compress` and `expand`. Not committed | Worse in the loop: 3.56 and 3.18 us, against 3.23 and 2.96 beside them. A profile blames `Decoder.number` for being the first to touch its bytes |
| The JVM's usual inlining | In the loop it makes a fifth fewer bytes, since more views are never allocated. Inside one run, a node with it took 159 us against 164, and its compiler 14 against 7. The options stay |

We expected the apply to fall to 12 us. It takes about 7 us on a replica and 3.5 in the loop. Our reading is that a node runs each command's code cold, a few dozen at a time; there were no hardware counters to prove it.

## How it was checked

A throwaway program gave this build and d31d7408 the same 60,000 random commands at each of the four levels, with over 2,000 checkouts open, and compared checksums. Below 0.5 the images, the histories, the effects and the views were the same.
At 0.5 the effects, the views, the outbox and the final records in the released form were. `FormsTest` keeps the bytes of 0.4.0 for good.

One difference is on purpose. The old map refused a key whose 64-bit hash it had already, and that checkout stayed an object. It is now packed like any other, so it stands elsewhere in an image, which either build reads.

## What is left

Reading an order's JSON still makes a tree and a string for each seller, and takes about 4 us. Each sale is encoded on all three checkout replicas, though only the leader sends it. The hold's own commit is about a fifth of the apply,
and could go only if no client were shown `authorized`.

# CPU per HTTP call, and the simulated gateway's speed

A checkout is one server call and five client calls. The prototype, on Netty's usual HTTP/2 API, cost 18 us and 21 us
for each: 123 us, of a budget of 265 us for the whole checkout. The aim was under 5 us a call.

All figures are from a shared, busy 32-core virtual machine. Rows in one table ran side by side; figures from different
tables don't compare well.

## The codec

`CallCostBenchmark` (in the `http` module's tests) sends a burst about every millisecond over loopback, with a 150-byte
request, a fresh idempotency key and a 230-byte answer. It reports each event loop's CPU, system time included. It
parses no JSON, where the prototype did.

| Client / server, us a call | Bursts of 200, two runs | Bursts of 25 | One at a time |
| --- | --- | --- | --- |
| `Http2ConnectionHandler` with a frame listener, uniform distributor and no Huffman coding; no timeouts or limits (2e5d4b7) | 4.7 / 5.0; 4.1 / 4.2 | 9.3 / 8.2 | 115 / 86 |
| **Netty's frame reader and HPACK, our own stream table, frames appended to one buffer** | 1.9 / 2.0; 1.8 / 2.1 | 6.3 / 4.9 | 94 / 58 |

Netty's HTTP/1.1 codec, in a separate run with bursts of 25, cost 30 / 23 us: it needs a write and a read for each call.

The second row won. Netty's writer takes several buffers and promises for each frame, and its connection layer keeps a
state machine and a flow controller for each stream. Our messages are whole, so a stream is one small object, and it
needs no guard against rapid resets, which would disconnect honest clients in a brownout. The price is about 300 lines
of our own for frame headers, settings and send windows. Netty parsed and checked everything that a peer sent, [until 0.5](#frames-and-hpack-on-byte-arrays).

With full bursts, the profile's largest item was preparing and encoding headers: 43% of the client. Keeping each
field's latest value, for one look-up a field in place of three, took the client from 2.1-2.2 us to 1.6-1.9 us and the
server from 2.0-2.1 us to 1.7-1.8 us (three runs each).

## The wrong guess: the codec is not the largest cost

A call costs about 1.5 us, plus its share of a wake-up, a read and a write, which together take **60 to 150 us** on this
machine. So the aim is met only when some 30 calls share a wake-up. What matters most is that callers send in batches
and that a node runs few, busy loops. The client stays on one connection until it is full for the same reason.

Answers are harder to batch. With a 450 ms gateway and 1,000 streams a connection, one loop at 20,000 calls a second
has about 11 connections, and each read brings about two answers. We tried loops that nap rather than wait for I/O
more than once an interval (2834b02). These figures are the whole client process against the simulated gateway at that
rate, building its requests included, in two 5 s windows:

| Interval | none | 0.5 ms | 1 ms | 2 ms |
| --- | --- | --- | --- | --- |
| us a call | 12.3, 10.2 | 14.4, 14.5 | 9.2, 9.9 | 7.2, 5.8 |

A short nap is just one more wake-up. A 2 ms nap saves about 24 us a checkout but can add 2 ms at every hop, and a loop
that is short of CPU batches by itself. It was removed. It was not tried in a whole node, where peers and the disk wake
the loop too. The simulator's timers have 1 ms slots; wider ones would make a node look cheaper than it is.

## Frames and HPACK on byte arrays

Once a saturated node batched its calls, the codec was its largest stage: 44 of 327 us a checkout, for eight exchanges. Netty read each byte through a buffer's checks,
built a hash table for each message, checked again the fields that came from HPACK's table, and hashed each outgoing name without regard to case.

| Option | us a checkout: `sale.json`; `sale-real.json`, with Huffman coding |
| --- | --- |
| Netty's frame reader and HPACK | 43.8; 51.8. Both runs were overloaded, and paid for refusals too |
| `FrameReader`, `HpackDecoder` and `HpackEncoder` on arrays (804910d8) | 21.2 and 18.1; 23.6 |
| **The same, with outgoing frames gathered in an array too** (f5b45886) | 14.0; 17.7. These runs also had the reactors' tick |

[The runs](json.md#in-a-node) are listed with the other stages. Netty's HPACK classes are private to it and work only on its buffers, so they couldn't be tuned. No other library was tried.
Huffman decoding takes 1.4 us a checkout, with one look-up for each usual character. The largest item left was the cache miss on a call that has waited for the gateway, at about 2 us. [Both were cut later](front-cpu.md).

`CodecFuzzTest` gives both readers the same random and damaged connections, with padding, priorities, CONTINUATION frames, Huffman coding and changes of the table's size, and compares every event.
It showed that we had twice guessed wrongly how Netty counts the small frames of a header block. In 400,000 connections the two then differed 14 times: a `%` in a bad field breaks the formatting of Netty's own error message,
so it closes the connection where we reset the stream. One difference is on purpose: a frame that is too short for its flags ends the connection, since a skipped header block would leave the two tables different.

TLS was already BoringSSL's, and is unchanged. On `sale-real.json` at 5,000 it takes 30 of 419 us, between nodes too. The library's native code is 11 us of that, and the rest is copies, allocation and Netty's handler.

## The simulated gateway

It had to carry 500,000 calls a second on 8 cores and keep 120 million operations. The load was an authorization and
four captures for each checkout, at 450 ms median latency, from a throwaway driver on 8 other cores.

| Version | Calls a second | us a call |
| --- | --- | --- |
| Indexes on the heap; ZGC free to grow to 50 GB | 28,000 to 142,000, most calls failing | 31-138 |
| The same with G1, huge pages and no fixed limit | 175,000 to 280,000 | 25-36 |
| Indexes off the heap, Jackson's buffers per thread, a shorter shared lock; ZGC in 3 GB | 190,000 to 250,000, with allocation stalls | 23-26 |
| **The same with G1 and huge pages in 3 GB** | 500,000 on 7.6 cores | 15 |

We expected locks to be the limit. The second row's profile showed instead the first touch of fresh heap pages (18%) and
Jackson's shared pool of buffers (10%). So everything that grows lives outside the heap, and a small heap is reused.
The last row was held for only 5 to 10 s at the end of a ramp, twice. A longer run failed when other work left the
gateway about 2 of its 8 cores, so that rate is not shown for a long sale.

G1 paused for 45-65 ms about every 0.7 s at that rate, copying the calls that wait out their latency. Such a call has
since been cut to three objects; the effect on pauses was not measured on a quiet machine. A request that arrives
during a pause counts against the cluster's overhead, so several gateway processes are better than one near its limit.

An operation takes 157 bytes, measured over 8 million with 36-character references: 19 GB for 120 million. It is a
64-byte record with its labels, a slot in each of two hash tables, and a feed row. Ids need no table, because an id is
the record's position, scrambled.

Reading the record back one page after another cost 2.9 us an operation. Pages are now numbered and fetched 16 at a
time, which gave 1.8 us on an overloaded machine.

## What a connection may hold

A client with no key pipelined 100,000 requests on each of 400 connections and read nothing. A node with a 600 MB heap died.
Reading did stop at 16 queued requests, but Netty's decoder first turned all that one read had brought into objects, and
the budget counted each as its 30 bytes of text.

| Option | Outcome |
| --- | --- |
| Close a connection that pipelines too much | Breaks honest clients: a test already sends 500 in one write |
| Count each request's real cost, and let the budget close the worst | The same, only later |
| **Pause the decoder between requests** | The rest waits as bytes, mostly in the kernel. With the 400 connections open, the node accepted 400 of 400 checkouts |

Unsent answers are now read from the channel's own count, for both protocols, and the budget is a quarter of the heap
where it was a fixed 128 MiB for each loop.

Abandoned waits were a second leak: a held request kept its 70 KB for up to a minute after its client had gone. A wait now
drops its request when it starts, and ends when the client does. After 60,040 abandoned waits the node had answered 601 of
601 other reads. A client that half-closes can't be told from one that has left, so both get their answer at once.

Netty closes a half-closed channel when reading is switched back on. That lost every pipelined answer but the first
until reading was left off.

## Finding the gateway's version of HTTP

With TLS, ALPN says. In plain text the client tries HTTP/2 and falls back when the connection ends without the server's
settings. Falling back only on a reply that starts with `HTTP/1.` would be exact, but some servers just close. And
falling back for good would strand a client whose HTTP/2-only gateway was restarting, so each version gets its turn
again. No request is written before the settings, so a wrong guess costs one connection and never a call.

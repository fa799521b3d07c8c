# What a realistic order costs a front

**Problem.** A realistic order took 290 to 330 µs on three full nodes, and six cores need 220. We reckoned that 120 of those were the fronts', and aimed to take 40 off by removing whole steps.

**Result: missed.** [One change](front-reads.md) takes 6 to 7 µs off a nearly full node, and 2 to 4 off one that is two thirds busy. No other step was found that can go.

## Method

Five CPUs of a virtual AMD EPYC were free, and its other 27 ran builds and tests. So one node of two cores led all four shards and served all clients, and had the front's work that one of three has at three times the rate.
Its two followers, the gateway and the load shared the other three CPUs. **That node followed nobody and forwarded to no other, so its totals are lower than a real one's.**

Each run was `sale-real.json`, rehearsed, and sampled from second 26 to 40 with the rules of `tpay bench --stages`. These runs weren't audited. The build was d8d28b9aa with [the renewal of connections](bugs/renewal-stalls-gateway-calls.md) mended.

## What each kind of realism adds

These are µs for a checkout, at 5,500 a second unless the row says otherwise. Each row is one run. Like runs differ by about 3 in the total.

| Run | API, route and key | HTTP/2, and reading gateways' answers | TLS | Sockets | Event loop | Forwarding | **The front** | Gateway calls on the shard reactor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| As it is | 26.9 | 20.0 | 13.0 | 22.0 | 7.4 | 6.2 | **96.6** | 24.3 |
| No TLS | 27.4 | 19.5 | 0 | 20.5 | 7.9 | 6.4 | **83.1** | 25.4 |
| Short ids | 27.5 | 21.5 | 11.5 | 20.6 | 7.8 | 7.3 | **97.3** | 25.2 |
| No metadata | 22.8 | 20.8 | 12.4 | 21.0 | 6.6 | 5.9 | **90.6** | 24.9 |
| No stored key, and no Huffman coding | 27.0 | 20.5 | 13.7 | 21.5 | 8.0 | 7.1 | **99.2** | 23.5 |
| None of those, and no pending funds | 20.8 | 20.8 | 0 | 22.0 | 8.3 | 6.4 | **79.8** | 24.0 |
| As it is, at 2,750 | 34.6 | 28.8 | 20.8 | 39.6 | 15.7 | 11.1 | **152.8** | 28.0 |
| As it is, at 7,000, from second 26 to 66 | 24.5 | 18.9 | 9.7 | 15.9 | 5.2 | 5.8 | **81.3** | 22.9 |

- **TLS adds 13 µs,** and 3 more on the shard reactor. **Metadata adds 4 to 6,** and the legs' times about 2. Long ids, a stored key and Huffman coding add nothing that shows.
- **Small batches add the most.** By the thread's own count, the front took 161 µs at 2,750 a second, 98 at 5,500, 85 at 7,000 and 70 at 9,000. Each of three nodes has 8,333 in a sale of 25,000, so the front's thread takes about 72 there.
- Beside those, at 5,500: parsing the settlement feed took 4, the collector 1, and the compilers 19. The front allocated about 30 KB.

## What failed

| Trial | Result |
| --- | --- |
| Fetching the data of a batch's calls and answers side by side, as it crosses between the reactors (16ca90222, reverted in 08a7e0555) | We expected 5 µs, since the profile blames the first touch of each object. In turns of 173 ms within one profile, sending took 6.1 beside 6.4, and taking answers 17.9 beside 18.5. The noise was 0.7 and 1.2 |
| The JVM's usual inlining, again | The front took 96.4 beside 96.6, and allocated 4% less. The optimizing compiler took 75 beside 14 |
| Reading or waking less often at any load | It saves up to 17 µs, and makes every checkout wait: see [the price list](front-reads.md#the-price-of-a-tick) |

**A wrong lead.** In [the opening](the-opening.md), the node that read the feed had a front that was 16% of a core busier than its peers'. In two small runs, of three nodes and of six, the reader's sockets and TLS cost no more than its peers'.
That front was pinned to the one CPU that takes this machine's disk interrupts, and the kernel spent 23% of that CPU on interrupts, against 5% of the other fronts'.

## What stands in the way

- **The front's Java has no large item.** At 7,000 a second it took 58 µs. Netty's reading pipeline had 3.7 of them, and only five other methods had 1 µs or more, with what they call in libraries. The largest of those, writing JSON's names, had 1.5.
  Reading and checking an order took 10.4, in no step over 1.8, and each of its three views took 2.
- **A read of a gateway's socket costs about 14 µs and brings about one checkout's answers,** at any rate, by our reckoning from the profile. A connection may hold only 1,000 calls, and their answers come at random, so it makes no difference which connection a call takes.
  Over half of the kernel's part is the acknowledgement that Linux sends for each read. Only reading less often makes them fewer.
- **The compiler's tail can't be rehearsed away.** After a whole rehearsal, the sale's first 12 s brought 427 optimizing compilations, and seconds 24 to 40 still brought 193, of which 35 were for a second time.
  A rehearsal with TLS and real files could spare only the early ones, which are over before a sale is measured. The ahead-of-time cache holds no code, so it [adds nothing to a rehearsal](rehearsal.md). Neither was tried again.
- **One node parses the feed,** at about 5 µs for each of the cluster's checkouts. That is a sixteenth of two cores at 25,000 a second, and a whole core at 200,000.
  Dealing whole pages to other leaders should take about 3% off the busiest of three nodes. It wasn't built, since the proofs of the feed's end rest on one reader's own requests.

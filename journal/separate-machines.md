# 0.5 on separate machines

## The questions

On one machine packets are nearly free, the replicas share a disk and a clock, and 32 cores hold a dozen busy nodes at most. That leaves these questions open.

| Machines × cores | Question | 0.3.0 | Aim |
| --- | --- | --- | --- |
| 3 × 4 at 25,000 a second | Does the new hot path leave enough CPU for the network? Does [the tick](tick.md) earn its wait? What does a power cut cost? | 74% accepted, at 8 times [the floor](floor.md)'s median | 99.9%, with p50 and p99 within 1.5 times the floor's |
| 24 × 4 at 200,000, then shrunk to 6 | Does capacity grow with the machines? Does [the audit after a shrink](bugs/audit-stalls-after-shrink.md) end? | 68%, and it didn't | 99.8%, and a clean audit |
| 201 × 1 at 25,000, from cold, then a zone lost | Does [the short pace](packets.md#a-wait-that-doesnt-grow-with-the-cluster) hold where packets are dear, and should the relays go? Are cold nodes still late? | 1.9 times the floor's median | 1.5 times, and no checkout late |
| 970 × 1 at 25,000, once, since 201 met their aim | Does any checkout of a cold cluster still [miss the minute](bugs/cold-cluster-misses-the-minute.md)? On 201 machines none did in 0.3.0 either, so fewer can't tell | [776 were late](thousand-machines.md) | None |

# The last misreadings of Stripe (fixed)

A model found these by reading the connector, and by trying it against the fake.

| Before | Now | Cost | Test |
| --- | --- | --- | --- |
| An event over 64 kB got 413, and a dispute's evidence can be longer | With a connector, that one route takes 512 kB | An unsigned request may hold that much until it is refused | `StripeIT` |
| A refund that waited for funds was read 5,760 times a day, and an idle account may read 10,000 times a month | At a gateway without bounds, its pause is a hundredth of its age, up to ten minutes | If its event is lost, a refund that was pending for over 100 minutes may end more than a minute after the decision | `PollScheduleTest` |
| A reader of the log could meet an evicted record with the same hash, drop its window, and stall until the next leader | It proposes the transaction, and the log passes over what it has | None | `LogReaderTest` |

Three more were looked at, and left.

- The parts of a full refund meet Stripe's lock on their charge. In the simulation, 50 parts at a median of 700 ms a call ended in 51 s.
  The lock alone takes about 39 of those, so sending them in turn would gain little.
- An intent that stays `processing` is a pending operation, and waits for the gateway as any does.
- The log's own records are never evicted, so a disk budget doesn't cover them.

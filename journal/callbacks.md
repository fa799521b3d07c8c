# What callbacks cost

These are [speed runs](README.md#reading-older-entries) from before 0.3.

`sale-callbacks.json` added 3,041 ms at p99 on 18 cores, at 706 us a checkout. We had guessed that the callbacks' HTTP and
signatures were the cost. The profile and the collector's log showed three other things:

- A pending capture set a timer for its first poll, 2 s away. The callback settled it long before, but the timer kept all its
  objects alive, and pauses took 46 ms. Paused calls now share a timer for each 20 ms, and leave it when they end.
- Each callback committed alone, which unpacked the checkout on three replicas: 9% of the CPU. Callbacks now join the checkout's other
  captures, and commit as one. Such a callback is answered before it is saved. That is safe, since a new leader asks the gateway again.
- Callbacks counted against the door's limit for new checkouts.

These shortened the tail, and we showed no saving of CPU: a checkout took 688 and 719 us afterwards, on another machine.

Sharing timers rounded the 25 ms wait for a lease up to 44 ms, and the simulation's `console` suite caught it at seed 344.

# One wrong `Date` hid Stripe's transactions (fixed)

A model-run test on real processes found it in 0.7.0. A proxy whose clock was five minutes ahead answered 502 for three seconds. A
dispute 15 s later wasn't booked, and `reconcile` exited 0.

`ProviderClock` believed any later date. The reader then listed the next five minutes, found them empty, and committed that it had
read them. That position never went back.

Only Stripe's own answers now set the clock, and a date that contradicts it counts once it has lasted ten seconds. Readers that find
themselves ahead of the present go back to the newest row, which also mends a position that 0.7.0 has left in the future. That is a
new command, at level 0.8. The cost is that a real step of the steady clock is followed ten seconds later.
[The decision](../late-rows-and-wrong-dates.md) has the options.

`ProviderClockTest` and `LateRowsTest.aWrongDateBlindsNoReaderForGood` show it.

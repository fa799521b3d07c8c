# A second card's pass was never read (fixed)

A model-run test on real processes found it in 0.7.0. With callbacks lost, the first challenge's failure was learnt at its deadline.
The shopper passed the second card's challenge in time, and the sale was voided all the same.

`CheckoutExpiry` noted that the checkout was being given up, and kept the note although the decline came first. Such a checkout gets no
more reads. The note now ends when the checkout waits for another card.

`WaitingShoppers` had the same mistake in five collections. A last read that was being repeated for the first card could be answered for
the second, and give that one up. They are now kept by attempt. The other maps by checkout were read too. Those of voids, early captures
and the crowd hold nothing of an attempt once it is declined. It costs one small record for each read.

The first two tests of `SecondCardTest` show the two cases.

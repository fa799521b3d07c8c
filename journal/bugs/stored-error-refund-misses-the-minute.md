# stored-error-refund-misses-the-minute

**Found by** `marketplace.json --stripe-unlimited --base 2000`. It is **open**.

**How it shows.** In two runs of four, one or two refunds failed 61 to 62 s after the last fault healed. `in_time` allows 60. Money moves once.

**Cause.** We traced this in earlier runs. A refund is under way when all nodes crash, and its key has stored a 500. The shards restart and
compare themselves with Stripe's log, which takes 16 to 20 s. The refund is then sent again, and gets the stored error. The operator fails it, and
that word outwaits the copy for 32 s.

**Tried.** [The connector's journal](../stripe-connector.md#at-2000-a-second) has the fixes that shortened the restart, and why the 32 s stay.
No test shows the miss.

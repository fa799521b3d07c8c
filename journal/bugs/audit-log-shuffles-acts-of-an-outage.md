# audit-log-shuffles-acts-of-an-outage

**Found by** a model-run test of 0.5.0.

**How it showed.** An admin's acts from an outage of the first ledger shard were dated at its end, in random order.

**Cause.** They waited in the directory with no time, under random names.

**Fix.** Each has a time that is later than all that wait, and one command files them in that order. A shard's times
never go back, so an act that is filed after a later one of the ledger's own gets that one's time.

**Cost.** A new form of one command, from the level of 0.6.

**Test.** `AdminOutagesTest.actsOfALedgersOutageKeepTheirOrderAndTime`.

# failover-floods-a-small-gateway

**Found by** a model-run test of 0.5.0.

**How it showed.** A gateway was silent for 12 s. Every open authorization moved to a standby with a declared rate of 20 a second, and over 260 checkouts missed the minute. With no standby, none did.

**Cause.** A new order asks its gateway's budget, but a failover asked only for health.

**Fix.** A checkout moves only if the other gateway's budget has room for all its calls. Otherwise it waits where it is, and is asked about again four times a second. Moves also start slowly, like other work that comes in bulk, so a standby whose limit is unknown gets about 225 calls from each node until it has settled some.

**Cost.** A large backlog takes longer to leave a dead gateway.

**Test.** `SmallStandbyTest`.

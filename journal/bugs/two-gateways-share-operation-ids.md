# two-gateways-share-operation-ids

**Found by** a model-run test of the clients.

**How it showed.** Two adapters each numbered their own operations. Of 240 chargebacks 7 were never booked, and the others' events had only 124 ids between them. The second gateway's fee became a `duplicate` break.

**Cause.** A late fact was known by the gateway's id alone, and so was its event. The index of breaks and the fingerprint that rows are matched by had the same mistake, which shows when the amounts agree too.

**Fix.** A late fact's key also has its checkout or seller, from which its gateway follows. A fee's or bank transfer's has the gateway's number. `MatchKeys` adds that number to a fingerprint, and a break whose id another owner has taken is indexed under its own.
A record of an earlier release still counts if it has the same owner.

A settlement file has no column for the gateway. Two rows with one id are summed, so they pass if they have one type, and are a false `wrong_type` otherwise.

**Cost.** One more look-up for each late fact. With several gateways a shard parses each row's reference. It waits for the level of 0.4, and what 0.3 left unbooked stays a break.

**Test.** `MatchingTest.twoGatewaysMayUseTheSameIdsForOperationsOfTheSameAmount`.

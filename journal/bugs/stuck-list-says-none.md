# stuck-list-says-none

**Found by** a model-run trial as a buyer.

**How it showed.** 45 s into a gateway's outage, with 750 unknown outcomes, `tpay stuck list` said "There are none."

**Cause.** Its least wait was 60 s, where the API, the console and `checkout stuck` have 10 s, and an empty list named no threshold.

**Fix.** It is 10 s. An empty list names the threshold and how many have waited less, in both commands, and both exit 1 if a shard didn't answer.

**Test.** `PaymentCommandsIT`.

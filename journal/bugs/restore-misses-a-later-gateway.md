# restore-misses-a-later-gateway

**Found by** a model's reading of the design, and then shown in the simulation.

**How it shows.** A gateway is added after the last backup, and takes an order. The cluster is restored, and resumed without that gateway. The order's repeat gets 422 for the unknown name.
If its client sends it again without that name, it is captured a second time at another gateway. A payout that the lost gateway paid needs no such change to be paid again.

**Cause.** A restore searches every gateway that it knows, and the list is in the backup.

**It is open.** Neither the backup nor any known gateway has a trace of the lost one, so the restored cluster sees just what it would if none had been added. Only a record outside the backup can tell them apart.
The archive is one, and a take-over has the whole list. After a backup's restore the operator must [add the gateway again](../../docs/gateways.md#restores) before the promotion. Making `promote` ask for the list would catch an operator who forgets, and isn't built.

**Test.** `LaterGatewayTest` is expected to fail.

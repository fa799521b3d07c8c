# old-fees-spoil-each-gateways-file

**Found by** a model-run test on real processes.

**How it showed.** After an upgrade from 0.4, each gateway's true file failed `reconcile FILE --gateway`, for lack of the other gateway's fees and bank transfers.

**Cause.** Their entries name no gateway, so they were due in every file.

**Fix.** Their late facts now show the gateway that their keys have, and the check goes by those. Counting such an entry only if the file has its row would have passed a file that lacks one.
Rows that 0.3 booked have no gateway in their keys, so nothing tells whose file should have one. If such a row would be a difference, the command gives no verdict, and asks for all gateways' files together.

**Cost.** With several gateways, the check reads the late facts twice.

**Test.** `ReconcileCommandTest.aFeeFromBefore05IsDueOnlyInItsOwnGatewaysFile` and `oneFrom03IsNeitherCalledMissingNorPassedOver`, and `GatewayFundsTest.feesAndTransfersFromBeforeTheUpgradeCountAtTheirOwnGateways`.

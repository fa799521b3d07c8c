package pay.tessaly.engine.legacy;

import pay.tessaly.money.saga.OperationRef;

/**
 * One that the cluster knows a gateway to have made. No other account shows it.
 *
 * @param id the gateway's
 */
public record BookedOperation(OperationRef ref, String id) {}

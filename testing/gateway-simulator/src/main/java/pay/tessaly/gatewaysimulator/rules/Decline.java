package pay.tessaly.gatewaysimulator.rules;

import pay.tessaly.gatewaysimulator.model.OperationStatus;

/** Why an operation is declined. It is fixed on arrival, and shown once the operation is decided. */
enum Decline {
    NONE,
    ISSUER_DECLINED,
    AUTHORIZATION_DECLINED,
    AUTHORIZATION_VOIDED,
    EXCEEDS_AUTHORIZATION,
    TOO_MANY_CAPTURES,
    CAPTURE_NOT_SUCCEEDED,
    EXCEEDS_CAPTURE,
    /** It had succeeded, and failed later. */
    ACCOUNT_CLOSED,
    /** The card needs a challenge, and the request gave no address to return to. */
    AUTHENTICATION_REQUIRED,
    AUTHENTICATION_FAILED,
    AUTHORIZATION_EXPIRED;

    OperationStatus outcome() {
        return this == NONE ? OperationStatus.SUCCEEDED : OperationStatus.DECLINED;
    }
}

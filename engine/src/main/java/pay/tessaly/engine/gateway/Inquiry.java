package pay.tessaly.engine.gateway;

import pay.tessaly.engine.gateway.CallProgress.Activity;

/** How a call that is {@link Activity#SEARCHING} asks whether its operation exists. */
enum Inquiry {
    CANARY,
    LOOK_UP,
    CLOSING,
    /** A look-up after a closing that has failed, as all do before a restored cluster resumes. It may find, but proves nothing. */
    GLANCE
}

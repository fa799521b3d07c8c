package pay.tessaly.engine.gateway;

import java.util.function.Consumer;
import pay.tessaly.cluster.statemachine.Reactor;

/** Decides whether a gateway that isn't bound yet may be bound to the account that it has just stated. */
@FunctionalInterface
public interface BindingCheck {
    enum Fit {
        FITS,
        /** An earlier release may have sent it payments, and nothing on record could tell it from another account. */
        UNPROVED,
        DIFFERS,
        /** The gateway or a shard didn't answer. */
        UNKNOWN
    }

    /** @param why says what differs, after the gateway's address. Otherwise empty */
    record Verdict(Fit fit, String why) {
        public static final Verdict FITS = new Verdict(Fit.FITS, "");
        public static final Verdict UNPROVED = new Verdict(Fit.UNPROVED, "");
        public static final Verdict UNKNOWN = new Verdict(Fit.UNKNOWN, "");
    }

    /** It answers once, on the reactor. */
    void compare(Reactor reactor, GatewayLinks links, GatewayEntry entry, String account, Consumer<Verdict> then);
}

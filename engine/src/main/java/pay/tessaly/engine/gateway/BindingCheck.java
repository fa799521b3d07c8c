package pay.tessaly.engine.gateway;

import java.util.function.Consumer;
import pay.tessaly.cluster.statemachine.Reactor;

/** Decides whether a gateway that isn't bound yet may be bound to the account that it has just stated. */
@FunctionalInterface
public interface BindingCheck {
    /** @param why empty if it fits. Otherwise it says what differs, after the gateway's address */
    record Verdict(boolean isKnown, String why) {
        public static final Verdict FITS = new Verdict(true, "");

        /** The gateway or a shard didn't answer. */
        public static final Verdict UNKNOWN = new Verdict(false, "");

        public boolean fits() {
            return equals(FITS);
        }
    }

    /** It answers once, on the reactor. */
    void compare(Reactor reactor, GatewayLinks links, GatewayEntry entry, String account, Consumer<Verdict> then);
}

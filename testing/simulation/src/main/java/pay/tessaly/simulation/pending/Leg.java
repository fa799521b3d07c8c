package pay.tessaly.simulation.pending;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Violation;

/** One leg as its client knows it. */
final class Leg {
    static final long AT_ONCE = 0;
    static final long ON_RELEASE = Long.MAX_VALUE;

    final String checkout;
    final String seller;
    final long amount;
    final long payableAtMs;
    boolean captureSent;
    boolean releaseSent;

    /** The first answer that showed its funds released. */
    @Nullable
    Reply released;

    Leg(String checkout, String seller, long amount, long payableAtMs) {
        this.checkout = checkout;
        this.seller = seller;
        this.amount = amount;
        this.payableAtMs = payableAtMs;
    }

    boolean isDeferred() {
        return payableAtMs != AT_ONCE;
    }

    boolean mayBeReleasedAt(long timeMs) {
        return releaseSent || timeMs >= payableAtMs;
    }

    String json() {
        String terms = payableAtMs == ON_RELEASE
                ? ", \"payable_on_release\": true"
                : isDeferred() ? ", \"payable_at\": \"" + Instant.ofEpochMilli(payableAtMs) + '"' : "";
        return "{\"seller\": \"%s\", \"amount\": %d, \"fee\": %d, \"tax\": %d%s}"
                .formatted(seller, amount, amount / 10, amount / 14, terms);
    }

    /** Checks an answer that shows its funds: they are released only with cause, and then never change. */
    void saw(Reply funds) {
        if (released != null && released.receivedUs() < funds.sentUs()) {
            Violation.unless(
                    funds.body().equals(released.body()), "released funds changed: %s, then %s", released, funds);
        }
        if (funds.text("status").equals("released")) {
            Violation.unless(
                    funds.text("released_by").equals("call")
                            ? releaseSent
                            : Instant.parse(funds.text("released_at")).toEpochMilli() >= payableAtMs,
                    "funds were released too early: %s",
                    funds);
            released = released == null ? funds : released;
        }
    }

    String path() {
        return "/v1/checkouts/" + checkout + "/legs/" + seller;
    }

    @Override
    public String toString() {
        return checkout + '/' + seller;
    }
}

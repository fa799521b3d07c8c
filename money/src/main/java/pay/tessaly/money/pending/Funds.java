package pay.tessaly.money.pending;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.journal.Deferral;
import pay.tessaly.money.saga.Saga;

/**
 * The seller's proceeds of one deferred leg.
 *
 * @param earned what the leg's entries have added to the seller's balance, up to the release. A chargeback takes the
 *     fee and tax from the seller too, so it can be negative
 * @param releasedAtMs 0 while they are pending
 */
public record Funds(
        String checkout,
        String seller,
        String currency,
        Deferral deferral,
        long createdAtMs,
        long earned,
        State state,
        long releasedAtMs)
        implements Encodable {

    public enum State {
        PENDING,
        RELEASED_BY_TIME,
        RELEASED_BY_CALL;

        static final List<State> ALL = List.of(values());
    }

    public boolean isPending() {
        return state == State.PENDING;
    }

    /** What is pending, or what was released. */
    public long amount() {
        return Math.max(0, earned);
    }

    /** What the event of its release is named by. On the ledger shard it is also its key, and no id starts with this sign. */
    public static String nameOf(String checkout, String seller) {
        return "!f:" + Saga.key(checkout, seller);
    }

    Funds plus(long change) {
        return new Funds(checkout, seller, currency, deferral, createdAtMs, earned + change, state, releasedAtMs);
    }

    Funds released(State how, long nowMs) {
        return new Funds(checkout, seller, currency, deferral, createdAtMs, earned, how, Math.max(createdAtMs, nowMs));
    }

    @Override
    public void write(Encoder out) {
        deferral.write(out.text(checkout).text(seller).text(currency));
        out.number(createdAtMs).number(earned).choice(state).number(releasedAtMs);
    }

    public static Funds read(Decoder in) {
        return new Funds(
                in.text(),
                in.text(),
                in.text(),
                Deferral.read(in),
                in.number(),
                in.number(),
                in.choice(State.ALL),
                in.number());
    }
}

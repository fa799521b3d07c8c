package pay.tessaly.money.pending;

import static java.util.Objects.requireNonNull;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Currencies;
import pay.tessaly.money.journal.Deferral;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.EntryRecord;
import pay.tessaly.money.journal.LegId;
import pay.tessaly.money.journal.PostedEntry;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Stored;

/**
 * The seller's proceeds of one deferred leg.
 *
 * @param earned what the leg's entries have added to the seller's balance, up to the release. A chargeback takes the
 *     fee and tax from the seller too, so it can be negative
 * @param releasedAtMs 0 while they are pending
 */
public record Funds(
        LegId leg, String currency, Deferral deferral, long createdAtMs, long earned, State state, long releasedAtMs)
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

    /** What the event of its release is named by. Below V0_5 it is also the key of its records. */
    public static String nameOf(String checkout, String seller) {
        return "!f:" + Saga.key(checkout, seller);
    }

    public String checkout() {
        return leg.checkout();
    }

    public String seller() {
        return leg.seller();
    }

    /** What a deferred sale alone makes pending. */
    static Funds of(PostedEntry posted) {
        return of(new LegId(posted.entry().checkout(), posted.entry().seller()), posted);
    }

    private static Funds of(LegId leg, PostedEntry posted) {
        Entry sale = posted.entry();
        return new Funds(
                leg,
                sale.currency(),
                requireNonNull(sale.deferral()),
                posted.postedAtMs(),
                sale.changeOf(Account.PAYABLE),
                State.PENDING,
                0);
    }

    /** Reads any record that has a leg's funds, on either kind of shard, and leaves its value unread. */
    public static Funds in(ShardHistory.Item item) {
        Decoder in = item.value().fork();
        return switch (item.kind()) {
            case Stored.DEFERRED_SALE -> of(LegId.of(item.key(), in), EntryRecord.readWithoutIds(in));
            case Stored.RELEASE -> {
                LegId leg = LegId.of(item.key(), in);
                long postedAtMs = in.number();
                in.number();
                yield readRelease(leg, Currencies.code(in.slice()), in.number(), postedAtMs, in);
            }
            case Stored.RELEASE_EVENT -> readEvent(item.key(), in);
            default -> read(in);
        };
    }

    /** The value of a {@link Stored#RELEASE_EVENT}, after the name of its leg. */
    public void writeEvent(Encoder out) {
        writeRelease(out.text(currency).number(earned).number(releasedAtMs));
    }

    public static Funds readEvent(String key, Decoder in) {
        return readRelease(LegId.of(key, in), Currencies.code(in.slice()), in.number(), in.number(), in);
    }

    /** The time of the leg's last entry before its release's record. A journal's times never go back, so no later release is earlier. */
    public long lastEntryMs() {
        return amount() > 0 ? releasedAtMs : createdAtMs;
    }

    /** What a release's entry doesn't say. Its times count back from the entry's, since most releases come at their time. */
    void writeRelease(Encoder out) {
        long lateMs = releasedAtMs - deferral.payableAtMs();
        out.choice(state)
                .number(releasedAtMs - createdAtMs)
                .number(!deferral.hasTime() ? 0 : lateMs >= 0 ? 2 * lateMs + 1 : -2 * lateMs);
    }

    private static Funds readRelease(LegId leg, String currency, long earned, long releasedAtMs, Decoder in) {
        State state = in.choice(State.ALL);
        long createdAtMs = releasedAtMs - in.number();
        long lateness = in.number();
        Deferral deferral = lateness == 0
                ? Deferral.UNTIL_RELEASE
                : new Deferral(releasedAtMs + (lateness % 2 == 0 ? lateness : -lateness) / 2);
        return new Funds(leg, currency, deferral, createdAtMs, earned, state, releasedAtMs);
    }

    Entry move(EntryKind kind, long amount) {
        return EntryRecord.move(kind, leg, currency, Math.max(0, amount));
    }

    Funds plus(long change) {
        return new Funds(leg, currency, deferral, createdAtMs, earned + change, state, releasedAtMs);
    }

    Funds released(State how, long nowMs) {
        return new Funds(leg, currency, deferral, createdAtMs, earned, how, Math.max(createdAtMs, nowMs));
    }

    @Override
    public void write(Encoder out) {
        leg.checkoutText().write(out);
        leg.sellerText().write(out);
        deferral.write(out.text(currency));
        out.number(createdAtMs).number(earned).choice(state).number(releasedAtMs);
    }

    public static Funds read(Decoder in) {
        return new Funds(
                new LegId(in.slice(), in.slice()),
                Currencies.code(in.slice()),
                Deferral.read(in),
                in.number(),
                in.number(),
                in.choice(State.ALL),
                in.number());
    }
}

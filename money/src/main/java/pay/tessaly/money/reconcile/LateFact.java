package pay.tessaly.money.reconcile;

import static java.util.Objects.requireNonNullElse;

import java.util.EnumSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.base.TaggedFields;
import pay.tessaly.money.checkout.LegShare;
import pay.tessaly.money.journal.Funding;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OneStepSaga;
import pay.tessaly.money.saga.OperationName;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.SagaStateMachine;

/**
 * Something that the gateway did by itself, and that is booked.
 *
 * @param series as a {@link Break}'s
 * @param number counts from 1 on each shard
 * @param transfer the id of the refund or payout that failed, and since V0_5 of the payout that came back. Otherwise it is empty
 * @param isSilent whether it is the failure of an operation whose saga took only the decline. That saga's event says it all.
 *     In a restored shard it may also await its saga
 * @param funding what the ledger gave back to the sources of a failed capture, or took again for a failed refund. Since V0_6
 * @param eventFollows whether its event is a later record, as {@link pay.tessaly.money.checkout.HeldEvents} has it
 * @param legs what each leg bore of it when it was booked, if it concerns several. Since V0_7
 */
public record LateFact(
        int shard,
        int series,
        int number,
        Booked booked,
        long bookedAtMs,
        String transfer,
        boolean isSilent,
        Funding funding,
        boolean eventFollows,
        List<LegShare> legs)
        implements Encodable {
    /** In the binary form it comes before the transfer, and no id is this long. */
    private static final int SILENT = 126;

    /** Its block comes before the time, which is never as small as the block's mark. */
    private static final int RETURNED_PAYOUT = 1;

    private static final int FUNDING = 2;
    private static final int EVENT_FOLLOWS = 3;
    private static final int LEGS = 4;

    /** A chargeback and its win may have one id. This then ends the key of the one that is booked second. */
    public static final String TWIN = "#twin";

    /**
     * The history's key, which is also its event's. An id is unique only at its own gateway, so from V0_4 the key also has the
     * fact's {@link OperationName}, or else the gateway's number.
     */
    String key(int gateway, FeatureLevel level) {
        if (!level.atLeast(FeatureLevel.V0_4)) {
            return plainKey();
        }
        return booked.owner().isEmpty() ? key(name().id(), gateway) : key(name().storedAt(level));
    }

    OperationName name() {
        return new OperationName(
                booked.owner(),
                booked.checkout().isEmpty() ? transfer : "",
                booked.movement().id());
    }

    private static String plainKey(String operation) {
        return "!late:" + operation;
    }

    private static String key(OperationName operation) {
        return "!late@" + operation.payment() + ':' + operation.id();
    }

    private static String key(String operation, int gateway) {
        return "!late#" + gateway + ':' + operation;
    }

    /** The key that releases before V0_4 gave the same fact. */
    public String plainKey() {
        return plainKey(booked.movement().id());
    }

    /** What booking a fact has found out about it. */
    record Shares(Funding funding, List<LegShare> legs) {
        static final Shares NONE = new Shares(Funding.NONE, List.of());
    }

    /** Whether it is about this seller's leg or payout. */
    public boolean concerns(String seller) {
        return booked.seller().equals(seller)
                || legs.stream().anyMatch(leg -> leg.seller().equals(seller));
    }

    /** That of a fee's or bank transfer's key, or 0 if it has none. */
    public static int gatewayIn(String key) {
        return key.startsWith("!late#") ? Integer.parseInt(key.substring("!late#".length(), key.indexOf(':'))) : 0;
    }

    /** The record of a fact about a checkout or a payout. */
    public static ShardHistory.@Nullable Item find(ShardHistory history, OperationName fact, SagaStateMachine shard) {
        OperationName stored = fact.storedAt(shard.level());
        ShardHistory.Item ofOwner = find(
                history,
                key(fact.storedAt(FeatureLevel.V0_5)),
                fact.id(),
                old -> old.owner().equals(fact.owner()),
                shard.level());
        return stored.payout().isEmpty()
                        || (ofOwner != null && read(ofOwner.value().fork()).isOfPayout(fact, shard))
                ? ofOwner
                : history.find(key(stored));
    }

    /** Likewise, where the fact's type is known. */
    public static ShardHistory.@Nullable Item find(
            ShardHistory history, Movement fact, @Nullable OperationRef parent, SagaStateMachine shard) {
        OperationName name = OperationName.of(parent, fact.id());
        ShardHistory.Item first = find(history, name, shard);
        return isTwin(fact, first, shard.level()) ? history.find(key(name) + TWIN) : first;
    }

    /** The key under which it is first booked. */
    String newKey(int gateway, ShardHistory history, SagaStateMachine shard) {
        boolean isSecond =
                !booked.checkout().isEmpty() && isTwin(booked.movement(), find(history, name(), shard), shard.level());
        return key(gateway, shard.level()) + (isSecond ? TWIN : "");
    }

    private static boolean isTwin(Movement fact, ShardHistory.@Nullable Item first, FeatureLevel level) {
        return first != null
                && level.atLeast(FeatureLevel.V0_6)
                && EnumSet.of(fact.type(), read(first.value().fork()).booked.type())
                        .equals(EnumSet.of(Movement.Type.CHARGEBACK, Movement.Type.CHARGEBACK_REVERSAL));
    }

    /** The record of a fee or bank transfer that release 0.4 booked has its gateway only in its key. */
    static LateFact listedAs(ShardHistory.Item record, FeatureLevel level) {
        LateFact fact = read(record.value());
        return level.atLeast(FeatureLevel.V0_6) && record.key().startsWith("!late#")
                ? fact.at(GatewayNumber.of(gatewayIn(record.key()) + 1))
                : fact;
    }

    /** A return from before V0_5 names no payout, but is of the one gateway that paid its seller then. */
    private boolean isOfPayout(OperationName fact, SagaStateMachine shard) {
        return transfer.isEmpty()
                ? shard.find(fact.payment()) instanceof OneStepSaga payout
                        && !payout.gateway().isRecorded()
                : transfer.equals(fact.payout());
    }

    /** What that record has as booked. */
    public static @Nullable Movement findMovement(ShardHistory history, OperationName fact, SagaStateMachine shard) {
        ShardHistory.Item record = find(history, fact, shard);
        return record == null ? null : read(record.value()).booked.movement();
    }

    /** The record of a fee or bank transfer. */
    public static ShardHistory.@Nullable Item find(
            ShardHistory history, Movement row, int gateway, FeatureLevel level) {
        return find(
                history, key(row.id(), gateway), row.id(), old -> old.movement().equals(row), level);
    }

    /** @param isSame tells whether what an earlier release booked under this id is the fact */
    private static ShardHistory.@Nullable Item find(
            ShardHistory history, String key, String operation, Predicate<Booked> isSame, FeatureLevel level) {
        ShardHistory.Item old = history.find(plainKey(operation));
        return !level.atLeast(FeatureLevel.V0_4)
                        || (old != null && isSame.test(read(old.value().fork()).booked))
                ? old
                : history.find(key);
    }

    public String id() {
        return "f" + shard + '-' + (series * Break.SERIES_UNIT + number);
    }

    @Override
    public void write(Encoder out) {
        booked.write(Break.writeSeries(series, out).number(shard).number(number));
        boolean isFailure = booked.movement().type().isFailure();
        TaggedFields.writeIfAny(out)
                .text(RETURNED_PAYOUT, isFailure ? "" : transfer)
                .nested(FUNDING, funding.orNull())
                .flag(EVENT_FOLLOWS, eventFollows)
                .nested(LEGS, legs.isEmpty() ? null : to -> to.list(legs, LegShare::write))
                .end();
        out.number(bookedAtMs);
        if (isFailure) {
            (isSilent ? out.number(SILENT) : out).text(transfer);
        }
    }

    public static LateFact read(Decoder in) {
        int series = Break.readSeries(in);
        int shard = in.count();
        int number = in.count();
        Booked booked = Booked.read(in);
        TaggedFields fields = TaggedFields.readIfAny(in, LEGS);
        String returned = fields.text(RETURNED_PAYOUT);
        long bookedAtMs = in.number();
        boolean isFailure = booked.movement().type().isFailure();
        boolean isSilent = isFailure && in.skipIf(SILENT);
        return new LateFact(
                shard,
                series,
                number,
                booked,
                bookedAtMs,
                isFailure ? in.text() : returned,
                isSilent,
                Funding.in(fields, FUNDING),
                fields.flag(EVENT_FOLLOWS),
                requireNonNullElse(fields.nested(LEGS, list -> list.list(LegShare::read)), List.of()));
    }

    LateFact announced(String seller, long nowMs) {
        var named = new Booked(booked.movement(), booked.checkout(), seller, booked.gateway());
        return new LateFact(shard, series, number, named, nowMs, transfer, false, funding, false, legs);
    }

    LateFact with(Shares shares) {
        return new LateFact(
                shard,
                series,
                number,
                booked,
                bookedAtMs,
                transfer,
                isSilent,
                shares.funding,
                eventFollows,
                shares.legs);
    }

    LateFact withEventToFollow() {
        return new LateFact(shard, series, number, booked, bookedAtMs, transfer, isSilent, funding, true, legs);
    }

    private LateFact at(GatewayNumber gateway) {
        var placed = new Booked(booked.movement(), "", "", gateway);
        return new LateFact(shard, series, number, placed, bookedAtMs, transfer, isSilent, funding, eventFollows, legs);
    }
}

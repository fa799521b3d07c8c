package pay.tessaly.money.saga;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;

/**
 * Every {@link Decline} that a shard has heard of since V0_4, whatever its saga was doing. An operation's success, its
 * decline and its row can come in any order, so each of the other two is compared with these.
 */
public final class Declines {
    /** What is known of the row of a declined operation, where no saga's record will match it. */
    public enum Row {
        /** A saga has the operation as succeeded, or no row has come. */
        NOT_TAKEN,
        /** Its success and its failure are posted, and its step has gone on to another attempt. So this record is matched. */
        MATCHED_HERE,
        /** It was never posted, so its failure has no entries either. */
        TAKEN_UNPOSTED,
        TAKEN;

        static final List<Row> ALL = List.of(values());
    }

    /**
     * @param gateway in whose feed the row is. It is kept only for {@link Row#MATCHED_HERE}
     * @param isWatched whether it was saved from V0_6 on, since when the rows of failures are noted
     */
    public record Saved(Decline decline, Row row, GatewayNumber gateway, boolean isWatched) implements Encodable {
        @Override
        public void write(Encoder out) {
            decline.ref().write(Origin.UNKNOWN.at(gateway).writeIfKnown(out));
            out.text(decline.operation())
                    .text(decline.currency())
                    .number(decline.amount())
                    .choice(row);
            if (isWatched) {
                out.flag(true);
            }
        }

        public static Saved read(Decoder in) {
            GatewayNumber gateway = Origin.readIfKnown(in).gateway();
            return new Saved(
                    new Decline(OperationRef.read(in), in.text(), in.text(), in.number()),
                    in.choice(Row.ALL),
                    gateway,
                    in.remaining() > 0 && in.flag());
        }
    }

    /** The shard's reconciliation. */
    public interface Booker {
        void book(Decline decline, long nowMs);

        /** A step is about to take this decline. It changes no saga. */
        void closeBreak(Decline decline, long nowMs);
    }

    private final ShardHistory history;

    private final Supplier<FeatureLevel> level;
    private final Supplier<Booker> booker;

    public Declines(ShardHistory history, Supplier<FeatureLevel> level, Supplier<Booker> booker) {
        this.level = level;
        this.history = history;
        this.booker = booker;
    }

    /** Books the failure of an operation that a stored saga has as succeeded. It does so once, however often it is called. */
    public void failed(OperationRef ref, String operation, String currency, long amount, long nowMs) {
        booker.get().book(new Decline(ref, operation, currency, amount), nowMs);
    }

    /**
     * The outcome that a step should take. A decline is saved, and a success that its own decline has overtaken is one too.
     *
     * @param fullAmount the step's, of which its open attempt may withhold a part
     */
    public Outcome judge(Outcome outcome, Step step, String currency, long fullAmount, long nowMs) {
        if (!step.awaits(outcome) || outcome.operation().isEmpty()) {
            return outcome;
        }
        Decline decline = new Decline(outcome.ref(), outcome.operation(), currency, fullAmount - step.withheld());
        if (outcome.result() == Outcome.Result.DECLINED) {
            add(decline);
            booker.get().closeBreak(decline, nowMs);
        } else if (find(decline) != null) {
            return new Outcome(outcome.ref(), Outcome.Result.DECLINED, outcome.operation());
        }
        return outcome;
    }

    public void add(Decline decline) {
        if (find(decline) == null) {
            save(decline, Row.NOT_TAKEN);
        }
    }

    public void save(Decline decline, Row row) {
        save(decline, row, GatewayNumber.BY_HASH);
    }

    public void saveToBeMatched(Decline decline, GatewayNumber gateway) {
        save(decline, Row.MATCHED_HERE, gateway);
    }

    private void save(Decline decline, Row row, GatewayNumber gateway) {
        String key = key(decline.name().storedAt(level.get()), decline.currency(), decline.amount());
        history.append(
                Stored.DECLINE,
                key,
                new Saved(decline, row, gateway, level.get().atLeast(FeatureLevel.V0_6)));
    }

    public boolean contains(OperationName operation, String currency, long amount) {
        return find(operation, currency, amount) != null;
    }

    public @Nullable Saved find(Decline decline) {
        return find(decline.name(), decline.currency(), decline.amount());
    }

    public @Nullable Saved find(OperationName operation, String currency, long amount) {
        OperationName stored = operation.storedAt(level.get());
        Saved saved = read(stored, currency, amount);
        if (saved != null || stored.payout().isEmpty()) {
            return saved;
        }
        Saved older = read(operation.storedAt(FeatureLevel.V0_5), currency, amount);
        return older != null && older.decline.name().equals(operation) ? older : null;
    }

    private @Nullable Saved read(OperationName operation, String currency, long amount) {
        ShardHistory.Item item = history.find(key(operation, currency, amount));
        return item == null ? null : Saved.read(item.value());
    }

    /** An operation with other terms is another one. No id contains a colon. */
    private static String key(OperationName operation, String currency, long amount) {
        return operation.payment() + "#:" + currency + ':' + amount + ':' + operation.id();
    }
}

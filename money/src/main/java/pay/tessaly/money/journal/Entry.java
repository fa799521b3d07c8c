package pay.tessaly.money.journal;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.Invariant;
import pay.tessaly.base.TaggedFields;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.Origin;

/**
 * One movement of money for one seller. Ids that don't apply are empty.
 *
 * @param transfer the refund's id if there is a checkout, otherwise that of the payout, adjustment or remittance
 * @param operation the gateway's id, on an entry that touches the clearing account
 * @param origin the gateway, on such an entry; and who asked, on the entry that reserves a refund or payout
 */
public record Entry(
        EntryKind kind,
        String seller,
        String currency,
        Split split,
        String checkout,
        String transfer,
        String operation,
        @Nullable Note note,
        Origin origin,
        Funding funding)
        implements Encodable {

    /** Stored in place of the kind, for a sale with a {@link Deferral}. It is no kind's number. */
    private static final int DEFERRED_SALE = 120;

    private static final int FUNDING = Origin.LAST_TAG + 1;

    /** What only some entries have. */
    public sealed interface Note extends Encodable permits Adjustment, Deferral {}

    public Entry {
        Invariant.check(
                (kind == EntryKind.ADJUSTMENT) == (note instanceof Adjustment),
                "only an adjustment names its accounts");
        Invariant.check(kind == EntryKind.SALE || !(note instanceof Deferral), "only a sale is deferred");
    }

    public Entry(
            EntryKind kind,
            String seller,
            String currency,
            Split split,
            String checkout,
            String transfer,
            String operation) {
        this(kind, seller, currency, split, checkout, transfer, operation, null);
    }

    public Entry(
            EntryKind kind,
            String seller,
            String currency,
            Split split,
            String checkout,
            String transfer,
            String operation,
            @Nullable Note note) {
        this(kind, seller, currency, split, checkout, transfer, operation, note, Origin.UNKNOWN, Funding.NONE);
    }

    public Entry from(Origin source) {
        return new Entry(kind, seller, currency, split, checkout, transfer, operation, note, source, funding);
    }

    public Entry at(GatewayNumber gateway) {
        return from(origin.at(gateway));
    }

    public @Nullable Adjustment adjustment() {
        return note instanceof Adjustment adjustment ? adjustment : null;
    }

    public @Nullable Deferral deferral() {
        return note instanceof Deferral deferral ? deferral : null;
    }

    public List<EntryKind.Move> moves() {
        return note instanceof Adjustment adjustment
                ? List.of(new EntryKind.Move(adjustment.debit(), adjustment.credit(), EntryKind.Part.WHOLE))
                : kind.moves();
    }

    /** What it adds to an account's balance. */
    public long changeOf(Account account) {
        long change = 0;
        for (EntryKind.Move move : moves()) {
            change += move.credit() == account ? move.part().of(split) : 0;
            change -= move.debit() == account ? move.part().of(split) : 0;
        }
        return change;
    }

    public record Posting(Account account, long debit, long credit) {}

    /** One posting for each account and side, debits first, without zeros. */
    public List<Posting> postings() {
        long[] debits = new long[Account.ALL.size()];
        long[] credits = new long[debits.length];
        for (EntryKind.Move move : moves()) {
            debits[move.debit().ordinal()] += move.part().of(split);
            credits[move.credit().ordinal()] += move.part().of(split);
        }
        List<Posting> postings = new ArrayList<>();
        for (long[] side : List.of(debits, credits)) {
            for (Account account : Account.ALL) {
                long amount = side[account.ordinal()];
                if (amount != 0) {
                    postings.add(side == debits ? new Posting(account, amount, 0) : new Posting(account, 0, amount));
                }
            }
        }
        return postings;
    }

    /** The level that a shard needs to read it. */
    public FeatureLevel since() {
        if (hasFields()) {
            return FeatureLevel.V0_5;
        }
        return note instanceof Deferral ? FeatureLevel.V0_3 : FeatureLevel.V0_2;
    }

    private boolean hasFields() {
        return !origin.isUnknown() || !funding.isEmpty();
    }

    /** Any tagged fields come first, so an entry that has none is in the form of the first release. */
    @Override
    public void write(Encoder out) {
        if (hasFields()) {
            origin.write(TaggedFields.writeIfAny(out))
                    .nested(FUNDING, funding.isEmpty() ? null : funding)
                    .end();
        }
        split.write(out.number(note instanceof Deferral ? DEFERRED_SALE : kind.number())
                .text(seller)
                .text(currency));
        out.text(checkout).text(transfer).text(operation);
        if (note != null) {
            note.write(out);
        }
    }

    public static Entry read(Decoder in) {
        TaggedFields fields = TaggedFields.readIfAny(in, FUNDING);
        int number = in.count();
        EntryKind kind = number == DEFERRED_SALE ? EntryKind.SALE : EntryKind.of(number);
        return new Entry(
                kind,
                in.text(),
                in.text(),
                Split.read(in),
                in.text(),
                in.text(),
                in.text(),
                kind == EntryKind.ADJUSTMENT ? Adjustment.read(in) : number == DEFERRED_SALE ? Deferral.read(in) : null,
                Origin.read(fields),
                requireNonNullElse(fields.nested(FUNDING, Funding::read), Funding.NONE));
    }
}

package pay.tessaly.money.journal;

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
 * One movement of money for one seller, or another {@link Party}. Ids that don't apply are empty.
 *
 * @param transfer the refund's id if there is a checkout, otherwise that of the payout, adjustment or remittance
 * @param operation the gateway's id, on an entry that touches the clearing account
 * @param origin the gateway, on such an entry; and who asked, on the entry that reserves a refund or payout
 * @param funding the part that its sources pay or get back in the card's place, so it is taken out of the clearing account's posting
 * @param platformShare the part of a refund that the platform bears, which is likewise taken out of the seller's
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
        Funding funding,
        long platformShare)
        implements Encodable {

    /** Stored in place of the kind, for a sale with a {@link Deferral}. It is no kind's number. */
    private static final int DEFERRED_SALE = 120;

    private static final int FUNDING = Origin.LAST_TAG + 1;
    private static final int PLATFORM_SHARE = FUNDING + 1;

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
        this(kind, seller, currency, split, checkout, transfer, operation, note, Origin.UNKNOWN, Funding.NONE, 0);
    }

    public Entry from(Origin source) {
        return new Entry(
                kind, seller, currency, split, checkout, transfer, operation, note, source, funding, platformShare);
    }

    public Entry shared(Funding bySources, long byPlatform) {
        return new Entry(
                kind, seller, currency, split, checkout, transfer, operation, note, origin, bySources, byPlatform);
    }

    /** The id whose ledger shard has the entries of a checkout's leg. Nearly every order may have the same platform leg, so those are spread. */
    public static String homeOf(String party, String checkout) {
        return Party.isPlatform(party) ? checkout : party;
    }

    Entry of(String otherCheckout, String otherSeller) {
        return new Entry(
                kind,
                otherSeller,
                currency,
                split,
                otherCheckout,
                transfer,
                operation,
                note,
                origin,
                funding,
                platformShare);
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

    /** Whether its {@link #moves} are its postings as they stand. */
    boolean isPlain() {
        return funding.isEmpty() && platformShare == 0 && !Party.isPlatform(seller);
    }

    List<EntryKind.Move> moves() {
        return note instanceof Adjustment adjustment
                ? List.of(new EntryKind.Move(adjustment.debit(), adjustment.credit(), EntryKind.Part.WHOLE))
                : kind.moves();
    }

    /** What it adds to an account's balance. */
    public long changeOf(Account account) {
        if (!isPlain()) {
            return postings().stream()
                    .mapToLong(posting -> posting.account == account ? posting.credit - posting.debit : 0)
                    .sum();
        }
        long change = 0;
        for (EntryKind.Move move : moves()) {
            change += move.credit() == account ? move.part().of(split) : 0;
            change -= move.debit() == account ? move.part().of(split) : 0;
        }
        return change;
    }

    public record Posting(Account account, String party, long debit, long credit) {
        public String accountName() {
            return account.nameFor(party);
        }
    }

    /** One posting for each account and side, debits first, without zeros. */
    public List<Posting> postings() {
        long[] debits = new long[Account.ALL.size()];
        long[] credits = new long[debits.length];
        for (EntryKind.Move move : moves()) {
            debits[move.debit().ordinal()] += move.part().of(split);
            credits[move.credit().ordinal()] += move.part().of(split);
        }
        // The shopper's money is on one side, and on the other is whoever earns or bears it.
        boolean isPaidIn = debits[Account.CLEARING.ordinal()] + debits[Account.REFUNDS_DUE.ordinal()] > 0;
        long[] ofSeller = isPaidIn ? credits : debits;
        ofSeller[Account.PAYABLE.ordinal()] -= platformShare;
        ofSeller[Account.GOODWILL.ordinal()] += platformShare;
        long[] ofCard = debits[Account.CLEARING.ordinal()] > 0 ? debits : credits;
        ofCard[Account.CLEARING.ordinal()] -= funding.total();

        List<Posting> postings = new ArrayList<>();
        for (boolean isDebit : new boolean[] {true, false}) {
            long[] side = isDebit ? debits : credits;
            for (Account account : Account.ALL) {
                boolean isRevenue = account == Account.PAYABLE && Party.isPlatform(seller);
                add(isRevenue ? Account.REVENUE : account, seller, side[account.ordinal()], isDebit, postings);
            }
            if (side == ofCard) {
                for (Funding.Share share : funding.shares()) {
                    add(Account.FUNDING, Party.source(share.source()), share.amount(), isDebit, postings);
                }
            }
        }
        return postings;
    }

    /** The postings to the accounts of its sources. */
    List<Posting> fundingPostings() {
        return postings().stream()
                .filter(posting -> posting.account == Account.FUNDING)
                .toList();
    }

    private static void add(Account account, String party, long amount, boolean isDebit, List<Posting> postings) {
        if (amount != 0) {
            postings.add(new Posting(account, party, isDebit ? amount : 0, isDebit ? 0 : amount));
        }
    }

    /** The level that a shard needs to read it. */
    public FeatureLevel since() {
        if (hasFields() || Party.isPlatform(seller) || kind.cause() == EntryKind.Cause.ALLOCATION) {
            return FeatureLevel.V0_5;
        }
        return note instanceof Deferral ? FeatureLevel.V0_3 : FeatureLevel.V0_2;
    }

    private boolean hasFields() {
        return !origin.isUnknown() || !funding.isEmpty() || platformShare != 0;
    }

    /** Any tagged fields come first, so an entry that has none is in the form of the first release. */
    @Override
    public void write(Encoder out) {
        if (hasFields()) {
            origin.write(TaggedFields.writeIfAny(out))
                    .nested(FUNDING, funding.orNull())
                    .number(PLATFORM_SHARE, platformShare)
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
        TaggedFields fields = TaggedFields.readIfAny(in, PLATFORM_SHARE);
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
                Funding.in(fields, FUNDING),
                fields.number(PLATFORM_SHARE));
    }
}

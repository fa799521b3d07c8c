package pay.tessaly.money.journal;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.HashRange;
import pay.tessaly.base.Invariant;
import pay.tessaly.base.TaggedFields;
import pay.tessaly.base.Text;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.Origin;

/**
 * One movement of money for one seller, or another {@link Party}. Ids that don't apply are empty.
 *
 * <p>It is a view of its binary form. So it is encoded once, and reaches every replica's journal with no string made of its ids.
 */
public final class Entry implements Encodable {

    /** Stored in place of the kind, for a sale with a {@link Deferral}. It is no kind's number. */
    private static final int DEFERRED_SALE = 120;

    /** Starts the form of an entry that has a {@link #placedAtMs}. It is no kind's number either. */
    private static final int PLACED = 126;

    /** Beside its ids. */
    private static final int USUAL_OTHER_BYTES = 32;

    private static final int FUNDING = Origin.LAST_TAG + 1;
    private static final int PLATFORM_SHARE = FUNDING + 1;
    private static final int DISPUTED = PLATFORM_SHARE + 1;
    private static final int RECOVERED = DISPUTED + 1;

    /** What only some entries have. */
    public sealed interface Note extends Encodable permits Adjustment, Deferral {}

    private final EntryKind kind;
    private final String currency;
    private final Split split;
    private final @Nullable Note note;
    private final Origin origin;
    private final Funding funding;
    private final long platformShare;
    private final long disputed;
    private final boolean isRecovered;
    private final long placedAtMs;

    /** Any tagged fields come first, so an entry that has none is in the form of the first release. */
    private final byte[] form;

    private final int size;
    private final int sellerAt;
    private final int currencyAt;
    private final int splitAt;
    private final int checkoutAt;
    private final int transferAt;

    public Entry(
            EntryKind kind,
            Text seller,
            Text currency,
            Split split,
            Text checkout,
            Text transfer,
            Text operation,
            @Nullable Note note,
            Origin origin,
            Funding funding,
            long platformShare) {
        this(
                kind,
                seller,
                currency,
                split,
                checkout,
                transfer,
                operation,
                note,
                origin,
                funding,
                platformShare,
                0,
                false);
    }

    private Entry(
            EntryKind kind,
            Text seller,
            Text currency,
            Split split,
            Text checkout,
            Text transfer,
            Text operation,
            @Nullable Note note,
            Origin origin,
            Funding funding,
            long platformShare,
            long disputed,
            boolean isRecovered) {
        Invariant.check(
                (kind == EntryKind.ADJUSTMENT) == (note instanceof Adjustment),
                "only an adjustment names its accounts");
        Invariant.check(kind == EntryKind.SALE || !(note instanceof Deferral), "only a sale is deferred");
        this.kind = kind;
        this.currency = Currencies.code(currency);
        this.split = split;
        this.note = note;
        this.origin = origin;
        this.funding = funding;
        this.platformShare = platformShare;
        this.disputed = disputed;
        this.isRecovered = isRecovered;
        placedAtMs = 0;
        Encoder out = new Encoder(
                USUAL_OTHER_BYTES + seller.length() + checkout.length() + transfer.length() + operation.length());
        if (hasFields()) {
            origin.write(TaggedFields.writeIfAny(out))
                    .nested(FUNDING, funding.orNull())
                    .number(PLATFORM_SHARE, platformShare)
                    .number(DISPUTED, disputed)
                    .flag(RECOVERED, isRecovered)
                    .end();
        }
        sellerAt = out.number(note instanceof Deferral ? DEFERRED_SALE : kind.number())
                .size();
        currencyAt = append(seller, out);
        splitAt = append(currency, out);
        split.write(out);
        checkoutAt = out.size();
        transferAt = append(checkout, out);
        transfer.write(out);
        operation.write(out);
        if (note != null) {
            note.write(out);
        }
        form = out.array();
        size = out.size();
    }

    private Entry(Decoder in) {
        placedAtMs = in.skipIf(PLACED) ? in.number() : 0;
        Text all = in.unread();
        TaggedFields fields = TaggedFields.readIfAny(in, RECOVERED);
        int number = in.count();
        kind = number == DEFERRED_SALE ? EntryKind.SALE : EntryKind.of(number);
        sellerAt = all.length() - in.remaining();
        currencyAt = all.length() - in.skipText().remaining();
        currency = Currencies.code(in.slice());
        splitAt = all.length() - in.remaining();
        split = Split.read(in);
        checkoutAt = all.length() - in.remaining();
        transferAt = all.length() - in.skipText().remaining();
        in.skipText().skipText();
        note = kind == EntryKind.ADJUSTMENT ? Adjustment.read(in) : number == DEFERRED_SALE ? Deferral.read(in) : null;
        origin = Origin.read(fields);
        funding = Funding.in(fields, FUNDING);
        platformShare = fields.number(PLATFORM_SHARE);
        disputed = fields.number(DISPUTED);
        isRecovered = fields.flag(RECOVERED);
        size = all.length() - in.remaining();
        form = Arrays.copyOfRange(all.bytes(), all.from(), all.from() + size);
    }

    private Entry(Entry same, long placedAtMs) {
        this.placedAtMs = placedAtMs;
        kind = same.kind;
        currency = same.currency;
        split = same.split;
        note = same.note;
        origin = same.origin;
        funding = same.funding;
        platformShare = same.platformShare;
        disputed = same.disputed;
        isRecovered = same.isRecovered;
        form = same.form;
        size = same.size;
        sellerAt = same.sellerAt;
        currencyAt = same.currencyAt;
        splitAt = same.splitAt;
        checkoutAt = same.checkoutAt;
        transferAt = same.transferAt;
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
        this(
                kind,
                Text.of(seller),
                Text.of(currency),
                split,
                Text.of(checkout),
                Text.of(transfer),
                Text.of(operation),
                note,
                Origin.UNKNOWN,
                Funding.NONE,
                0);
    }

    private static int append(Text text, Encoder out) {
        text.write(out);
        return out.size();
    }

    public EntryKind kind() {
        return kind;
    }

    public String seller() {
        return sellerText().toString();
    }

    public String currency() {
        return currency;
    }

    public Split split() {
        return split;
    }

    public String checkout() {
        return checkoutText().toString();
    }

    /** The refund's id if there is a checkout, otherwise that of the payout, adjustment or remittance. */
    public String transfer() {
        return formFrom(transferAt).text();
    }

    /** The gateway's id, on an entry that touches the clearing account. */
    public String operation() {
        return formFrom(transferAt).skipText().text();
    }

    public @Nullable Note note() {
        return note;
    }

    /** The gateway, on an entry that touches the clearing account; and who asked, on the entry that reserves a refund or payout. */
    public Origin origin() {
        return origin;
    }

    /** The part that its sources pay or get back in the card's place, so it is taken out of the clearing account's posting. */
    public Funding funding() {
        return funding;
    }

    /** The part of a refund that the platform bears, which is likewise taken out of the seller's. */
    public long platformShare() {
        return platformShare;
    }

    /** What it adds to the sum of chargebacks, beside what its kind does. It posts nothing, and tells of the part that no seller bears. */
    long disputed() {
        return disputed;
    }

    public Entry disputing(long amount) {
        return amount == disputed
                ? this
                : copy(checkoutText(), sellerText(), origin, funding, platformShare, amount, isRecovered);
    }

    /** Whether it reserves a refund that a lost cluster had made, and so belongs further back in its seller's entries. Since V0_8. */
    public boolean isRecovered() {
        return isRecovered;
    }

    public Entry recovered() {
        return copy(checkoutText(), sellerText(), origin, funding, platformShare, disputed, true);
    }

    /**
     * When the checkout of a deferred leg was placed, or 0. The ledger finds the leg's sale by it. It only travels with the entry:
     * no copy has it, and no journal stores it. Since V0_7.
     */
    public long placedAtMs() {
        return placedAtMs;
    }

    public Entry placedAt(long timeMs) {
        return timeMs == placedAtMs ? this : new Entry(this, timeMs);
    }

    /** The same as {@link LegId#hash}. */
    public long legHash() {
        return LegId.hash(checkoutText(), sellerText());
    }

    /** The entry that moves an amount of this sale to the pending account. */
    public Entry deferring(long amount) {
        return move(EntryKind.FUNDS_DEFERRED, sellerText(), textAt(currencyAt), checkoutText(), amount);
    }

    /** One between two accounts of a leg's seller. */
    static Entry move(EntryKind kind, Text seller, Text currency, Text checkout, long amount) {
        return new Entry(
                kind,
                seller,
                currency,
                Split.whole(amount),
                checkout,
                Text.EMPTY,
                Text.EMPTY,
                null,
                Origin.UNKNOWN,
                Funding.NONE,
                0);
    }

    private Text textAt(int offset) {
        return Text.at(form, offset);
    }

    Text sellerText() {
        return textAt(sellerAt);
    }

    Text checkoutText() {
        return textAt(checkoutAt);
    }

    /** See {@link AccountNames}. */
    Text accountsName() {
        return new Text(form, sellerAt, splitAt - sellerAt);
    }

    private Decoder formFrom(int offset) {
        return new Decoder(form, offset, size);
    }

    private boolean isOfPlatform() {
        // An id's length takes one byte.
        return currencyAt > sellerAt + 1 && Party.isSignOfPlatform(form[sellerAt + 1]);
    }

    public Entry from(Origin source) {
        return source.equals(origin)
                ? this
                : copy(checkoutText(), sellerText(), source, funding, platformShare, disputed, isRecovered);
    }

    public Entry shared(Funding bySources, long byPlatform) {
        return bySources.equals(funding) && byPlatform == platformShare
                ? this
                : copy(checkoutText(), sellerText(), origin, bySources, byPlatform, disputed, isRecovered);
    }

    private Entry copy(
            Text checkout,
            Text seller,
            Origin source,
            Funding bySources,
            long byPlatform,
            long ofDisputes,
            boolean wasLost) {
        Decoder ids = formFrom(transferAt);
        return new Entry(
                kind,
                seller,
                textAt(currencyAt),
                split,
                checkout,
                ids.slice(),
                ids.slice(),
                note,
                source,
                bySources,
                byPlatform,
                ofDisputes,
                wasLost);
    }

    /** The ledger shard of its {@link #homeOf home}, among so many. */
    public int ledgerShard(int ledgerShards) {
        return HashRange.of(isOfPlatform() ? checkoutText() : sellerText(), ledgerShards);
    }

    /** The id whose ledger shard has the entries of a checkout's leg. Nearly every order may have the same platform leg, so those are spread. */
    public static String homeOf(String party, String checkout) {
        return Party.isPlatform(party) ? checkout : party;
    }

    Entry of(String otherCheckout, String otherSeller) {
        return copy(
                Text.of(otherCheckout), Text.of(otherSeller), origin, funding, platformShare, disputed, isRecovered);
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
        return funding.isEmpty() && platformShare == 0 && !isOfPlatform();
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
        String seller = seller();
        for (boolean isDebit : new boolean[] {true, false}) {
            long[] side = isDebit ? debits : credits;
            for (Account account : Account.ALL) {
                boolean isRevenue = account == Account.PAYABLE && isOfPlatform();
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
        if (isRecovered) {
            return FeatureLevel.V0_8;
        }
        if (placedAtMs != 0
                || kind.cause() == EntryKind.Cause.RESERVE
                || kind.cause() == EntryKind.Cause.DEBT
                || kind == EntryKind.GATEWAY_FEE_REVERSED) {
            return FeatureLevel.V0_7;
        }
        if (disputed != 0) {
            return FeatureLevel.V0_6;
        }
        if (hasFields() || isOfPlatform() || kind.cause() == EntryKind.Cause.ALLOCATION) {
            return FeatureLevel.V0_5;
        }
        return note instanceof Deferral ? FeatureLevel.V0_3 : FeatureLevel.V0_2;
    }

    private boolean hasFields() {
        return !origin.isUnknown() || !funding.isEmpty() || platformShare != 0 || disputed != 0 || isRecovered;
    }

    /** Its binary form. */
    public Text form() {
        if (placedAtMs == 0) {
            return new Text(form, 0, size);
        }
        Encoder out = new Encoder(size + Long.BYTES);
        write(out);
        return new Text(out.array(), 0, out.size());
    }

    @Override
    public void write(Encoder out) {
        if (placedAtMs != 0) {
            out.number(PLACED).number(placedAtMs);
        }
        out.raw(form, 0, size);
    }

    /** As if its checkout were empty, and its seller too unless that is kept. */
    void writeWithoutIds(boolean keepsSeller, Encoder out) {
        if (keepsSeller) {
            out.raw(form, 0, checkoutAt);
        } else {
            out.raw(form, 0, sellerAt).number(0).raw(form, currencyAt, checkoutAt - currencyAt);
        }
        out.number(0).raw(form, transferAt, size - transferAt);
    }

    public static Entry read(Decoder in) {
        return new Entry(in);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Entry that && form().equals(that.form());
    }

    @Override
    public int hashCode() {
        return form().hashCode();
    }

    @Override
    public String toString() {
        return Arrays.asList(
                        kind,
                        seller(),
                        currency,
                        split,
                        checkout(),
                        transfer(),
                        operation(),
                        note,
                        origin,
                        funding,
                        platformShare)
                .toString();
    }
}

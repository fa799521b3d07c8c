package pay.tessaly.load.audit;

import static pay.tessaly.load.history.Accounts.CLEARING;
import static pay.tessaly.load.history.Accounts.FEES;
import static pay.tessaly.load.history.Accounts.REFUNDS_DUE;
import static pay.tessaly.load.history.Accounts.TAX;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.load.history.Accounts;
import pay.tessaly.load.history.JournalEntry.Posting;

/** The API's table of entries, written out apart from the product's own so that one mistake can't be in both. */
enum EntryKind {
    SALE,
    CAPTURE_HELD,
    CAPTURE_REVERSED,
    REFUND_RESERVED,
    REFUND_PAID,
    REFUND_FAILED,
    PAYOUT_RESERVED,
    PAYOUT_PAID,
    PAYOUT_FAILED,
    GATEWAY_FEE;

    private static final Map<String, EntryKind> BY_NAME =
            Stream.of(values()).collect(Collectors.toMap(EntryKind::toString, Function.identity()));

    static @Nullable EntryKind named(String name) {
        return BY_NAME.get(name);
    }

    /** The postings that an entry must have, once those of zero are left out. */
    List<Posting> postings(String seller, long amount, long fee, long tax) {
        return postings(seller, amount, fee, tax, new Shares("", 0, 0));
    }

    /** What a source pays or gets back in the card's place, and what the platform bears of a refund in the seller's. */
    record Shares(String source, long funded, long goodwill) {}

    List<Posting> postings(String seller, long amount, long fee, long tax, Shares shares) {
        String funding = shares.funded == 0 ? "" : Accounts.funding(shares.source);
        String payable = Accounts.payable(seller);
        return switch (this) {
            case SALE ->
                List.of(
                        debit(CLEARING, amount - shares.funded),
                        debit(funding, shares.funded),
                        debit(payable, fee),
                        credit(payable, amount - tax),
                        credit(TAX, tax),
                        credit(FEES, fee));
            case CAPTURE_HELD -> move(amount, CLEARING, REFUNDS_DUE);
            case REFUND_PAID ->
                List.of(
                        debit(REFUNDS_DUE, amount),
                        credit(CLEARING, amount - shares.funded),
                        credit(funding, shares.funded));
            case CAPTURE_REVERSED -> move(amount, REFUNDS_DUE, CLEARING);
            case REFUND_RESERVED ->
                List.of(
                        debit(payable, amount - tax - shares.goodwill),
                        debit(Accounts.GOODWILL, shares.goodwill),
                        debit(TAX, tax),
                        debit(FEES, fee),
                        credit(REFUNDS_DUE, amount),
                        credit(payable, fee));
            case REFUND_FAILED ->
                REFUND_RESERVED.postings(seller, amount, fee, tax, shares).stream()
                        .map(posting -> new Posting(
                                posting.account(), /* debit= */ posting.credit(), /* credit= */ posting.debit()))
                        .toList();
            case GATEWAY_FEE -> move(amount, Accounts.GATEWAY_FEES, CLEARING);
            case PAYOUT_RESERVED -> move(amount, payable, Accounts.inTransit(seller));
            case PAYOUT_PAID -> move(amount, Accounts.inTransit(seller), CLEARING);
            case PAYOUT_FAILED -> move(amount, Accounts.inTransit(seller), payable);
        };
    }

    private static List<Posting> move(long amount, String debited, String credited) {
        return List.of(debit(debited, amount), credit(credited, amount));
    }

    private static Posting debit(String account, long amount) {
        return new Posting(account, amount, 0);
    }

    private static Posting credit(String account, long amount) {
        return new Posting(account, 0, amount);
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}

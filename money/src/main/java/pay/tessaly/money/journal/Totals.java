package pay.tessaly.money.journal;

import java.math.BigInteger;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;

/** The sums of all debits and of all credits to some accounts, in one currency. Each sum has 126 bits. */
public final class Totals implements Encodable {
    private static final int LOW_BITS = 63;
    private static final int WORDS_PER_ACCOUNT = 4;
    private static final int CREDITS = 2;
    static final int SELLER_WORDS = Account.PER_SELLER * WORDS_PER_ACCOUNT;

    /** Those of a seller who has never had a reserve. */
    static final int UNRESERVED_SELLER_WORDS = SELLER_WORDS - WORDS_PER_ACCOUNT;

    /** Those of one who has never had pending funds either. */
    static final int PLAIN_SELLER_WORDS = UNRESERVED_SELLER_WORDS - WORDS_PER_ACCOUNT;

    /** Later accounts are written only once they are used, so that release 0.2 can read the totals until then. */
    private static final int FIRST_LEVEL_WORDS = Account.GATEWAY_FEES.ordinal() * WORDS_PER_ACCOUNT;

    /** For each account: the low and high word of its debits, then of its credits. */
    private final long[] words;

    private final int first;
    private final int length;

    /** A view of part of an array. */
    Totals(long[] words, int first, int length) {
        this.words = words;
        this.first = first;
        this.length = length;
    }

    private Totals(int accounts) {
        this(new long[accounts * WORDS_PER_ACCOUNT], 0, accounts * WORDS_PER_ACCOUNT);
    }

    public static Totals ofSeller() {
        return new Totals(Account.PER_SELLER);
    }

    public static Totals ofAllAccounts() {
        return new Totals(Account.ALL.size());
    }

    /** Adds the entry's postings to those accounts that these totals cover. */
    public void post(Entry entry) {
        if (!entry.isPlain()) {
            entry.postings().stream()
                    .filter(posting -> !isOfSeller() || posting.account() != Account.FUNDING)
                    .forEach(this::post);
            return;
        }
        List<EntryKind.Move> moves = entry.moves();
        for (int i = 0; i < moves.size(); i++) {
            EntryKind.Move move = moves.get(i);
            long amount = move.part().of(entry.split());
            add(start(move.debit()), amount);
            add(start(move.credit()) + CREDITS, amount);
        }
    }

    void post(Entry.Posting posting) {
        add(start(posting.account()), posting.debit());
        add(start(posting.account()) + CREDITS, posting.credit());
    }

    void takeBack(Entry.Posting posting) {
        subtract(start(posting.account()), posting.debit());
        subtract(start(posting.account()) + CREDITS, posting.credit());
    }

    private void subtract(int low, long amount) {
        long rest = words[first + low] - amount;
        words[first + low] = rest & Long.MAX_VALUE;
        words[first + low + 1] -= rest >>> LOW_BITS;
    }

    public Totals add(Totals other) {
        for (int low = 0; low < other.length; low += 2) {
            add(low, other.words[other.first + low]);
            words[first + low + 1] += other.words[other.first + low + 1];
        }
        return this;
    }

    public BigInteger debits(Account account) {
        return sum(start(account));
    }

    public BigInteger credits(Account account) {
        return sum(start(account) + CREDITS);
    }

    public BigInteger balance(Account account) {
        return credits(account).subtract(debits(account));
    }

    private boolean isOfSeller() {
        return length <= SELLER_WORDS;
    }

    private int start(Account account) {
        return (isOfSeller() ? account.placeInRow() : account.ordinal()) * WORDS_PER_ACCOUNT;
    }

    private void add(int low, long amount) {
        if (low < length) {
            addTo(words, first + low, amount);
        }
    }

    /** Adds to the sum whose low and high word start there. */
    static void addTo(long[] words, int low, long amount) {
        long sum = words[low] + amount;
        words[low] = sum & Long.MAX_VALUE;
        words[low + 1] += sum >>> LOW_BITS;
    }

    private BigInteger sum(int low) {
        return low >= length ? BigInteger.ZERO : sumAt(words, first + low);
    }

    static BigInteger sumAt(long[] words, int low) {
        return BigInteger.valueOf(words[low + 1]).shiftLeft(LOW_BITS).add(BigInteger.valueOf(words[low]));
    }

    @Override
    public void write(Encoder out) {
        int count = length;
        int least = isOfSeller() ? PLAIN_SELLER_WORDS : FIRST_LEVEL_WORDS;
        while (count > least && words[first + count - 1] == 0) {
            count--;
        }
        out.number(count);
        for (int i = 0; i < count; i++) {
            out.number(words[first + i]);
        }
    }

    /** Fills empty totals. Accounts that were added since they were written stay zero. */
    public Totals load(Decoder in) {
        int count = in.count();
        if (count > length) {
            throw new MalformedException("totals of " + count + " words, expected at most " + length);
        }
        for (int i = 0; i < count; i++) {
            words[first + i] = in.number();
        }
        return this;
    }
}

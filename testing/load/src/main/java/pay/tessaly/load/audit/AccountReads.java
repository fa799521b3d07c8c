package pay.tessaly.load.audit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import pay.tessaly.load.audit.JournalFacts.Visibility;
import pay.tessaly.load.history.BalanceRead;
import pay.tessaly.load.history.Findings;
import pay.tessaly.load.history.JournalEntry.Posting;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.history.RunClock;
import pay.tessaly.load.history.Totals;

/**
 * The least and the most that one account can have held at the moments when it was read or a payout was refused. The
 * journal streams past once, and each posting is added at the first moment that it affects, so none is kept.
 */
final class AccountReads {
    /** A payout that failed for lack of funds between two times. */
    record Refusal(String payout, long amount, long sentUs, long answeredUs) {}

    private final List<BalanceRead> reads;
    private final List<Refusal> refusals;
    private final Steps certain;
    private final Steps possible;

    /** Debits and credits as step functions of time, known at a fixed set of moments. */
    private static final class Steps {
        private final long[] momentsUs;
        private final AtomicLongArray sums;

        Steps(long[] momentsUs) {
            this.momentsUs = Arrays.stream(momentsUs).sorted().distinct().toArray();
            sums = new AtomicLongArray(2 * this.momentsUs.length);
        }

        void add(long fromUs, Posting posting) {
            int found = Arrays.binarySearch(momentsUs, fromUs);
            int first = found < 0 ? -found - 1 : found;
            if (first < momentsUs.length) {
                sums.addAndGet(2 * first + (posting.debit() > 0 ? 0 : 1), posting.debit() + posting.credit());
            }
        }

        void accumulate() {
            for (int index = 2; index < sums.length(); index++) {
                sums.addAndGet(index, sums.get(index - 2));
            }
        }

        Totals at(long momentUs) {
            int index = Arrays.binarySearch(momentsUs, momentUs);
            return new Totals(sums.get(2 * index), sums.get(2 * index + 1));
        }
    }

    AccountReads(List<BalanceRead> reads, List<Refusal> refusals) {
        this.reads = reads;
        this.refusals = refusals;
        certain = new Steps(moments(BalanceRead::sentUs, Refusal::sentUs));
        possible = new Steps(moments(BalanceRead::answeredUs, Refusal::answeredUs));
    }

    private long[] moments(ToLongFunction<BalanceRead> ofRead, ToLongFunction<Refusal> ofRefusal) {
        return LongStream.concat(
                        reads.stream().mapToLong(ofRead), refusals.stream().mapToLong(ofRefusal))
                .toArray();
    }

    void add(Posting posting, Visibility visibility) {
        // An answer in the same microsecond as a read's start may have come after it.
        certain.add(visibility.certainUs() + 1, posting);
        possible.add(visibility.possibleUs(), posting);
    }

    /** Call it once, after the whole journal. */
    void check(Findings findings) {
        certain.accumulate();
        possible.accumulate();
        List<BalanceRead> byAnswer = new ArrayList<>(reads);
        byAnswer.sort(Comparator.comparingLong(BalanceRead::answeredUs));
        List<BalanceRead> byStart = new ArrayList<>(reads);
        byStart.sort(Comparator.comparingLong(BalanceRead::sentUs));
        Totals alreadyRead = Totals.ZERO;
        int answered = 0;
        for (BalanceRead read : byStart) {
            for (; byAnswer.get(answered).answeredUs() < read.sentUs(); answered++) {
                alreadyRead = alreadyRead.max(byAnswer.get(answered).totals());
            }
            Totals least = certain.at(read.sentUs()).max(alreadyRead);
            Totals most = possible.at(read.answeredUs());
            if (!read.totals().covers(least) || !most.covers(read.totals())) {
                findings.broken(
                        Promise.BALANCE_READ,
                        read.account() + " in " + read.currency() + " read as " + read.totals() + " at "
                                + RunClock.show(read.sentUs()) + "; the least possible was " + least + " and the most "
                                + most);
            }
        }
        for (Refusal refusal : refusals) {
            long lowest = certain.at(refusal.sentUs()).credits()
                    - possible.at(refusal.answeredUs()).debits();
            if (lowest >= refusal.amount()) {
                findings.broken(
                        Promise.FUNDS,
                        "payout " + refusal.payout() + " of " + refusal.amount()
                                + " failed for lack of funds, but the balance was at least " + lowest + " throughout");
            }
        }
    }
}

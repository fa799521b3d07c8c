package pay.tessaly.load.audit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import pay.tessaly.load.audit.JournalFacts.Visibility;
import pay.tessaly.load.audit.PostedSums.Answer;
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

    /** By the moment of an answer: what all shares of the journal say by their entries' times alone. */
    private final Map<Long, Answer> posted = new HashMap<>();

    AccountReads(List<BalanceRead> reads, List<Refusal> refusals) {
        this.reads = reads;
        this.refusals = refusals;
        certain = new Steps(moments(BalanceRead::sentUs, Refusal::sentUs));
        possible = new Steps(moments(BalanceRead::answeredUs, Refusal::answeredUs));
    }

    private LongStream moments(ToLongFunction<BalanceRead> ofRead, ToLongFunction<Refusal> ofRefusal) {
        return LongStream.concat(
                reads.stream().mapToLong(ofRead), refusals.stream().mapToLong(ofRefusal));
    }

    /** The moments to ask every share about. */
    LongStream answeredUs() {
        return possible.momentsUs();
    }

    /** Replaces what the shares will count for one of this part's postings by what this part knows of it. */
    void claim(Posting posting, Visibility known, Visibility unclaimed) {
        // An answer in the same microsecond as a read's start may have come after it.
        certain.add(known.certainUs() + 1, posting, 1);
        possible.add(known.possibleUs(), posting, 1);
        certain.add(unclaimed.certainUs(), posting, -1);
        possible.add(unclaimed.possibleUs(), posting, -1);
    }

    synchronized void add(Answer ofShare) {
        posted.merge(
                ofShare.momentUs(),
                ofShare,
                (one, other) -> new Answer(
                        one.account(),
                        one.momentUs(),
                        one.certain().plus(other.certain()),
                        one.possible().plus(other.possible())));
    }

    /** An unclaimed entry is certain from before the run or never, so the shares' sum is the same at every moment. */
    private Totals least(long sentUs, long answeredUs) {
        Answer ofShares = posted.get(answeredUs);
        return certain.at(sentUs).plus(ofShares == null ? Totals.ZERO : ofShares.certain());
    }

    private Totals most(long answeredUs) {
        Answer ofShares = posted.get(answeredUs);
        return possible.at(answeredUs).plus(ofShares == null ? Totals.ZERO : ofShares.possible());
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
            Totals least = least(read.sentUs(), read.answeredUs()).max(alreadyRead);
            Totals most = most(read.answeredUs());
            if (!read.totals().covers(least) || !most.covers(read.totals())) {
                findings.broken(
                        Promise.BALANCE_READ,
                        read.account() + " in " + read.currency() + " read as " + read.totals() + " at "
                                + RunClock.show(read.sentUs()) + "; the least possible was " + least + " and the most "
                                + most);
            }
        }
        for (Refusal refusal : refusals) {
            long lowest = least(refusal.sentUs(), refusal.answeredUs()).credits()
                    - most(refusal.answeredUs()).debits();
            if (lowest >= refusal.amount()) {
                findings.broken(
                        Promise.FUNDS,
                        "payout " + refusal.payout() + " of " + refusal.amount()
                                + " failed for lack of funds, but the balance was at least " + lowest + " throughout");
            }
        }
    }
}

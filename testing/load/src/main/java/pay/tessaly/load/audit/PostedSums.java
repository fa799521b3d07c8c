package pay.tessaly.load.audit;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import pay.tessaly.load.audit.JournalFacts.Visibility;
import pay.tessaly.load.exchange.Peers;
import pay.tessaly.load.history.JournalEntry.Posting;
import pay.tessaly.load.history.Ledger.Account;
import pay.tessaly.load.history.Totals;

/**
 * What this part's share of the journal had put into an account at the moments when any part read it, going only by when
 * the entries were posted. The part that asked adds up the shares, and corrects the sum with what it knows of its own.
 */
final class PostedSums {
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Question(int part, Account account, long momentUs) {}

    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Answer(Account account, long momentUs, Totals certain, Totals possible) {}

    static final class OfAccount {
        private final List<Question> questions;
        private final Steps certain;
        private final Steps possible;
        private volatile boolean inThisShare;

        private OfAccount(List<Question> questions) {
            this.questions = questions;
            certain = new Steps(questions.stream().mapToLong(Question::momentUs));
            possible = new Steps(certain.momentsUs());
        }

        void add(Posting posting, Visibility unclaimed) {
            inThisShare = true;
            certain.add(unclaimed.certainUs(), posting, 1);
            possible.add(unclaimed.possibleUs(), posting, 1);
        }
    }

    private final Map<Account, OfAccount> byAccount;

    PostedSums(List<Question> questions) {
        byAccount = questions.stream()
                .collect(Collectors.groupingBy(
                        Question::account, Collectors.collectingAndThen(Collectors.toList(), OfAccount::new)));
    }

    /** Null if no part read the account. */
    @Nullable
    OfAccount of(Account account) {
        return byAccount.get(account);
    }

    /** Call it once, after the whole share. */
    void answer(Peers.Outlet<Answer> outlet) throws IOException, InterruptedException {
        for (OfAccount sums : byAccount.values()) {
            if (sums.inThisShare) {
                sums.certain.accumulate();
                sums.possible.accumulate();
                for (Question asked : sums.questions) {
                    long atUs = asked.momentUs;
                    outlet.send(
                            asked.part, new Answer(asked.account, atUs, sums.certain.at(atUs), sums.possible.at(atUs)));
                }
            }
        }
    }
}

package pay.tessaly.load.audit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import pay.tessaly.load.audit.AccountReads.Refusal;
import pay.tessaly.load.audit.JournalFacts.Visibility;
import pay.tessaly.load.audit.PostedSums.Question;
import pay.tessaly.load.exchange.Peers;
import pay.tessaly.load.history.Accounts;
import pay.tessaly.load.history.BalanceRead;
import pay.tessaly.load.history.History;
import pay.tessaly.load.history.JournalEntry;
import pay.tessaly.load.history.JournalEntry.Posting;
import pay.tessaly.load.history.Ledger.Account;
import pay.tessaly.load.history.Reason;
import pay.tessaly.load.history.Sightings;
import pay.tessaly.load.history.Transfer;
import pay.tessaly.load.plan.Ids;

/** Checks balance reads, and payouts refused for lack of funds, against the journal. */
final class BalanceAudit {
    private final History history;
    private final Map<Account, AccountReads> byAccount;

    BalanceAudit(History history) {
        this.history = history;
        Map<Account, List<BalanceRead>> reads = history.balanceReads().stream()
                .collect(Collectors.groupingBy(read -> new Account(read.account(), read.currency())));
        Map<Account, List<Refusal>> refusals = refusals(history);
        Set<Account> accounts = new HashSet<>(reads.keySet());
        accounts.addAll(refusals.keySet());
        byAccount = accounts.parallelStream()
                .collect(Collectors.toConcurrentMap(
                        account -> account,
                        account -> new AccountReads(
                                reads.getOrDefault(account, List.of()), refusals.getOrDefault(account, List.of()))));
    }

    private static Map<Account, List<Refusal>> refusals(History history) {
        Map<Account, List<Refusal>> refusals = new HashMap<>();
        Sightings seen = history.transfers();
        for (int number = 0; number < history.transferCount(); number++) {
            if (seen.reason(number) == Reason.INSUFFICIENT_FUNDS) {
                Transfer payout = history.transfer(number);
                refusals.computeIfAbsent(
                                new Account(Accounts.payable(Ids.seller(payout.seller())), payout.currency()),
                                _ -> new ArrayList<>())
                        .add(new Refusal(
                                history.plan().ids().of(number),
                                payout.amount(),
                                seen.firstUnrefusedUs(number),
                                seen.seenFinalUs(number)));
            }
        }
        return refusals;
    }

    /** Tells every part when this one read which account, and returns what all have told this one. */
    List<Question> exchangeQuestions(Peers peers) throws IOException, InterruptedException {
        List<Question> all = Collections.synchronizedList(new ArrayList<>());
        peers.shuffle(
                Question.class,
                outlet -> {
                    for (Map.Entry<Account, AccountReads> reads : byAccount.entrySet()) {
                        for (long momentUs : reads.getValue().answeredUs().toArray()) {
                            peers.sendToAll(outlet, new Question(peers.self().index(), reads.getKey(), momentUs));
                        }
                    }
                },
                all::add);
        return all;
    }

    void claim(JournalEntry entry, Visibility known, Visibility unclaimed) {
        if (known.equals(unclaimed)) {
            return;
        }
        for (Posting posting : entry.postings()) {
            AccountReads reads = byAccount.get(new Account(posting.account(), entry.currency()));
            if (reads != null) {
                reads.claim(posting, known, unclaimed);
            }
        }
    }

    void add(PostedSums.Answer answer) {
        Objects.requireNonNull(byAccount.get(answer.account())).add(answer);
    }

    void check() {
        byAccount.values().parallelStream().forEach(reads -> reads.check(history.findings()));
    }
}

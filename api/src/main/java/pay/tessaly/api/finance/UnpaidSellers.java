package pay.tessaly.api.finance;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import pay.tessaly.api.Cursor;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.finance.FinanceQuery;
import pay.tessaly.money.finance.FinanceQuery.Subject;
import pay.tessaly.money.finance.Progress;
import pay.tessaly.money.finance.Run;
import pay.tessaly.money.finance.Unpaid;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Trail;
import pay.tessaly.money.statement.AccountPage;
import pay.tessaly.money.statement.LedgerQuery;

/**
 * One page of the sellers whom a run didn't pay: those that the ledger shards noted, and then those whom a cancel kept it from
 * reaching. A cancel notes nobody, since it would have to read every account, so those are listed by what it would owe them now.
 */
final class UnpaidSellers {
    /** After this long a page goes out as it is, even if it is empty. */
    private static final long PATIENCE_MS = 2000;

    private final Exchange exchange;
    private final Run run;
    private final List<Shard> shards;
    private final int limit;
    private final long startedMs;
    private final List<Unpaid> found = new ArrayList<>();

    /** It counts through the shards once for their notes, and again for their accounts. */
    private int stage;

    /** In the notes, or among the accounts that the run didn't reach. */
    private long position;

    private UnpaidSellers(Exchange exchange, Run run) {
        this.exchange = exchange;
        this.run = run;
        shards = exchange.placement().shards(ShardKinds.LEDGER);
        limit = Ledgers.limit(exchange);
        startedMs = exchange.reactor().loop().nowMs();
        long[] place = Cursor.ofPage(exchange, 2).positions();
        if (place[0] < 0
                || place[0] >= stages()
                || (place[0] >= shards.size() && (place[1] < 0 || place[1] > Integer.MAX_VALUE))) {
            throw Problem.invalid("after", "is not a cursor of this list");
        }
        stage = (int) place[0];
        position = place[1];
    }

    static void list(Exchange exchange) {
        Ledgers.askHome(
                exchange,
                Subject.RUN.of(exchange.id(3, "id")),
                answer -> new UnpaidSellers(exchange, Run.read(answer)).step());
    }

    private int stages() {
        return shards.size() * (run.canceled() ? 2 : 1);
    }

    private void step() {
        boolean isLate = exchange.reactor().loop().nowMs() - startedMs > PATIENCE_MS;
        if (stage == stages() || found.size() == limit || isLate) {
            show();
        } else if (stage < shards.size()) {
            readNotes(shards.get(stage));
        } else {
            Shard shard = shards.get(stage - shards.size());
            Ledgers.ask(
                    exchange, shard, Subject.SWEEP.of(run.id()), answer -> readUnreached(shard, Progress.read(answer)));
        }
    }

    private void readNotes(Shard shard) {
        var query = new FinanceQuery(Subject.UNPAID, "", run.id(), position, limit - found.size());
        Ledgers.ask(exchange, shard, query, page -> {
            found.addAll(page.list(Unpaid::read));
            long next = page.number();
            goOn(next == Trail.NONE, next);
        });
    }

    /** Accounts that were opened after the run began were never its to pay. */
    private void readUnreached(Shard shard, Progress progress) {
        long row = progress.examined() + position;
        if (row >= progress.accounts()) {
            goOn(true, 0);
        } else if (exchange.placement().featureLevel().atLeast(FeatureLevel.V0_8)) {
            var query = new LedgerQuery.Unreached((int) row, progress.accounts(), limit - found.size(), run.terms());
            Ledgers.ask(exchange, shard, query, page -> {
                found.addAll(page.list(Unpaid::read));
                long next = page.number();
                goOn(next == progress.accounts(), next - progress.examined());
            });
        } else {
            readAccounts(shard, progress, Ledgers.MAX_LIMIT);
        }
    }

    /** Until an upgrade to V0_8 ends, a shard can tell only balances. */
    private void readAccounts(Shard shard, Progress progress, int maxRows) {
        long row = progress.examined() + position;
        int most = (int) Math.min(maxRows, progress.accounts() - row);
        Ledgers.ask(exchange, shard, new LedgerQuery.Accounts("", false, (int) row, most), answer -> {
            AccountPage page = AccountPage.read(answer);
            List<Integer> due = IntStream.range(0, page.found().size())
                    .filter(index -> isDue(page.found().get(index)))
                    .boxed()
                    .toList();
            if (due.size() > limit - found.size()) {
                // Only the shard knows at which account the page ends.
                readAccounts(shard, progress, due.get(limit - found.size()));
                return;
            }
            due.stream()
                    .map(page.found()::get)
                    .forEach(each -> found.add(new Unpaid(
                            each.seller(),
                            Progress.Fate.CANCELED,
                            payable(each)
                                    .min(BigInteger.valueOf(Long.MAX_VALUE))
                                    .longValueExact())));
            goOn(page.nextRow() == 0, page.nextRow() - progress.examined());
        });
    }

    private boolean isDue(AccountPage.Row account) {
        return account.currency().equals(run.terms().currency())
                && payable(account).compareTo(BigInteger.valueOf(run.terms().minimum())) > 0;
    }

    private static BigInteger payable(AccountPage.Row account) {
        return account.totals().balance(Account.PAYABLE);
    }

    private void goOn(boolean isStageOver, long next) {
        stage += isStageOver ? 1 : 0;
        position = isStageOver ? 0 : next;
        step();
    }

    private void show() {
        exchange.json(200, json -> {
            Json.objects(
                    json,
                    "unpaid",
                    found,
                    each -> json.writeStringProperty("seller", each.seller())
                            .writeStringProperty("reason", Json.name(each.fate()))
                            .writeNumberProperty("amount", each.amount()));
            Ledgers.next(
                    stage == stages() ? "" : new Cursor(0, new long[] {stage, position}).text(exchange.placement()),
                    json);
        });
    }
}

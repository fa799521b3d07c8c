package pay.tessaly.api.finance;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Set;
import pay.tessaly.api.Allowance;
import pay.tessaly.api.AuditedRequest;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Requesters;
import pay.tessaly.api.Route;
import pay.tessaly.api.Route.Access;
import pay.tessaly.api.Route.Trait;
import pay.tessaly.api.Scope;
import pay.tessaly.api.Verdicts;
import pay.tessaly.api.Views;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.recovery.RecoveryStage;
import pay.tessaly.money.finance.FinanceCommand;
import pay.tessaly.money.finance.FinanceQuery.Subject;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Adjustment;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.PlacedEntry;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.saga.Origin;
import pay.tessaly.money.saga.Verdict;

/** Corrections by hand. Each is a new entry, and the answer is that entry. */
public final class AdjustmentRoutes {
    private static final String ADJUSTMENT = "/v1/sellers/{seller}/adjustments/{id}";

    public static final List<Route> ALL = List.of(
            new Route("PUT", ADJUSTMENT, Access.FINANCE, AdjustmentRoutes::post)
                    .judging("seller", "id", "debit", "credit", "reason")
                    .alsoFor(Scope.ADJUSTMENTS)
                    .that(Trait.CHECKS_AMOUNT, Trait.CHECKS_ALLOWANCE),
            new Route("GET", ADJUSTMENT, Access.READ, AdjustmentRoutes::read));

    private AdjustmentRoutes() {}

    private static void post(Exchange exchange) {
        String seller = exchange.id(3, "seller");
        String id = exchange.id(5, "id");
        Fields body = exchange.body(Set.of("debit", "credit", "currency", "amount", "reason"));
        var adjustment = new Adjustment(
                account(body, "debit", seller),
                account(body, "credit", seller),
                Ledgers.reason(body),
                exchange.keyName());
        if (adjustment.debit() == adjustment.credit()) {
            throw body.invalid("credit", "must be another account than debit");
        }
        Split amount = Split.whole(body.amount("amount"));
        Entry entry = new Entry(EntryKind.ADJUSTMENT, seller, body.currency("currency"), amount, "", id, "", adjustment)
                .from(Origin.by(Requesters.of(exchange).withKey("")));
        exchange.key().limits().require(entry.currency(), amount.amount());
        Shard shard = Ledgers.of(exchange, seller);
        Ledgers.checkTexts(
                exchange,
                shard,
                Subject.ADJUSTMENT,
                seller,
                id,
                adjustment.reason(),
                saved -> requireNonNull(PlacedEntry.read(saved).posted().entry().adjustment())
                        .reason(),
                () -> new Allowance(exchange, shard)
                        .checkIfNew(
                                new Query.OfFinance(Subject.ADJUSTMENT.of(seller, id)),
                                entry.currency(),
                                amount.amount(),
                                () -> {
                                    // Only finance knows what the lost cluster adjusted, so until the resume its word
                                    // counts.
                                    // Release 0.4 kept no count of the tax that adjustments take.
                                    if (adjustment.debit() == Account.TAX
                                            && exchange.placement()
                                                    .featureLevel()
                                                    .atLeast(FeatureLevel.V0_5)
                                            && RecoveryStage.of(exchange.placement())
                                                    .hasResumed()) {
                                        postIfKnown(exchange, entry, () -> claimTax(exchange, entry));
                                    } else {
                                        post(exchange, entry);
                                    }
                                }));
    }

    private static void post(Exchange exchange, Entry entry) {
        Ledgers.write(
                exchange,
                Ledgers.of(exchange, entry.seller()),
                new FinanceCommand.Adjust(entry),
                answer -> show(exchange, entry.seller(), answer));
    }

    /** A repeat takes no more tax. */
    private static void postIfKnown(Exchange exchange, Entry entry, Runnable otherwise) {
        exchange.reactor()
                .router()
                .read(
                        Ledgers.of(exchange, entry.seller()).id(),
                        new Query.OfFinance(Subject.ADJUSTMENT.of(entry.seller(), entry.transfer())),
                        0,
                        answer -> exchange.run(() -> {
                            if (Verdicts.of(answer) == Verdict.OK) {
                                post(exchange, entry);
                            } else {
                                otherwise.run();
                            }
                        }));
    }

    private static void claimTax(Exchange exchange, Entry entry) {
        var adjust = new FinanceCommand.Adjust(
                entry,
                exchange.placement().featureLevel().atLeast(FeatureLevel.V0_8) ? AuditedRequest.of(exchange) : "");
        new TaxWithdrawal(
                        exchange,
                        entry.currency(),
                        entry.split().amount(),
                        reading -> new FinanceCommand.ClaimTax(adjust, reading))
                .ask(answer -> {
                    Verdict verdict = Verdicts.of(answer);
                    if (verdict == Verdict.OK) {
                        postClaimed(exchange, adjust);
                        return;
                    }
                    // Another copy of this request may be what has taken the tax.
                    postIfKnown(exchange, entry, () -> {
                        boolean mayLackSales = RecoveryStage.of(exchange.placement()) != RecoveryStage.LIVE;
                        throw Problem.of(mayLackSales ? Verdict.WOULD_FAIL : verdict);
                    });
                });
    }

    /** The home shard will post it anyway, and its claim has named who asked. */
    private static void postClaimed(Exchange exchange, FinanceCommand.Adjust adjust) {
        Entry entry = adjust.entry();
        exchange.write(
                Ledgers.of(exchange, entry.seller()),
                new LedgerCommand.OfFinance(adjust),
                answer -> show(exchange, entry.seller(), answer));
    }

    private static Account account(Fields body, String field, String seller) {
        List<String> names = Adjustment.ACCOUNTS.stream()
                .map(account -> account.nameFor(seller))
                .toList();
        int index = names.indexOf(body.text(field));
        if (index < 0) {
            throw body.invalid(field, "must be one of " + String.join(", ", names));
        }
        return Adjustment.ACCOUNTS.get(index);
    }

    private static void read(Exchange exchange) {
        String seller = exchange.id(3, "seller");
        Ledgers.ask(
                exchange,
                Ledgers.of(exchange, seller),
                Subject.ADJUSTMENT.of(seller, exchange.id(5, "id")),
                answer -> show(exchange, seller, answer));
    }

    private static void show(Exchange exchange, String seller, Decoder answer) {
        PlacedEntry placed = PlacedEntry.read(answer);
        exchange.json(
                200,
                json -> Views.entry(
                        Ledgers.of(exchange, seller).index(),
                        placed.position(),
                        placed.posted(),
                        GatewayRoster.of(exchange.placement()),
                        json));
    }
}

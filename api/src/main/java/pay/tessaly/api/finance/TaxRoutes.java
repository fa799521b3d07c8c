package pay.tessaly.api.finance;

import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import pay.tessaly.api.Allowance;
import pay.tessaly.api.CardCheck;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.Route;
import pay.tessaly.api.Route.Access;
import pay.tessaly.api.Route.Trait;
import pay.tessaly.api.RulesForNew;
import pay.tessaly.api.Scope;
import pay.tessaly.api.Views;
import pay.tessaly.base.Decoder;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.recovery.RecoveryStage;
import pay.tessaly.money.finance.Finance;
import pay.tessaly.money.finance.FinanceCommand;
import pay.tessaly.money.finance.FinanceQuery.Subject;
import pay.tessaly.money.finance.HeldTax;
import pay.tessaly.money.finance.Remittance;

/** Remittances of held tax. */
public final class TaxRoutes {
    public static final List<Route> ALL = List.of(
            new Route("PUT", "/v1/tax-remittances/{id}", Access.FINANCE, TaxRoutes::remit)
                    .judging("id")
                    .alsoFor(Scope.ADJUSTMENTS)
                    .that(Trait.CHECKS_AMOUNT, Trait.CHECKS_ALLOWANCE),
            new Route("GET", "/v1/tax-remittances/{id}", Access.READ, TaxRoutes::read),
            Route.listing("/v1/tax-remittances", Ledgers.MAX_LIMIT, TaxRoutes::list));

    private static final HeldTax.Reading MORE_THAN_ANY_TAX = new HeldTax.Reading(BigInteger.TWO.pow(126), 0);

    private TaxRoutes() {}

    private static void remit(Exchange exchange) {
        String id = exchange.id(3, "id");
        Fields body = exchange.body(Set.of("currency", "amount"));
        String currency = body.currency("currency");
        long amount = body.amount("amount");
        exchange.key().limits().require(currency, amount);
        var find = new Query.OfFinance(Subject.REMITTANCE.of(id));
        new RulesForNew(exchange, Ledgers.home(exchange), find)
                .check(
                        () -> new CardCheck(exchange).newlyChecked("id", id),
                        _ -> true,
                        () -> new Allowance(exchange, Ledgers.home(exchange))
                                .checkIfNew(find, currency, amount, () -> remit(exchange, id, currency, amount)));
    }

    private static void remit(Exchange exchange, String id, String currency, long amount) {
        RecoveryStage stage = RecoveryStage.of(exchange.placement());
        new TaxWithdrawal(exchange, currency, amount, reading -> {
                    // Only finance knows what the lost cluster remitted. Until the resume its word counts, and until
                    // the finish
                    // no failure is saved.
                    var asked = new FinanceCommand.Remit(
                            id, currency, amount, exchange.keyName(), stage.hasResumed() ? reading : MORE_THAN_ANY_TAX);
                    return stage == RecoveryStage.LIVE ? asked : new FinanceCommand.RemitIfHeld(asked);
                })
                .ask(answer -> answer(exchange, Exchange.open(answer)));
    }

    private static void read(Exchange exchange) {
        Ledgers.askHome(exchange, Subject.REMITTANCE.of(exchange.id(3, "id")), answer -> answer(exchange, answer));
    }

    private static void list(Exchange exchange) {
        Ledgers.askHome(
                exchange,
                Subject.REMITTANCES.page(Ledgers.after(exchange), Ledgers.limit(exchange)),
                page -> Ledgers.showPage(exchange, "remittances", page, Remittance::read, TaxRoutes::show));
    }

    private static void answer(Exchange exchange, Decoder answer) {
        exchange.json(200, json -> show(Remittance.read(answer), json));
    }

    private static void show(Remittance remittance, JsonBuffer json) {
        json.writeStringProperty("id", remittance.id());
        if (remittance.position() == Remittance.REFUSED) {
            json.writeStringProperty("status", "failed").writeStringProperty("reason", "exceeds_held");
        } else {
            json.writeStringProperty("status", "posted")
                    .writeStringProperty("entry", Views.entryId(Finance.HOME, remittance.position()));
        }
        json.writeStringProperty("currency", remittance.currency())
                .writeNumberProperty("amount", remittance.amount())
                .writeStringProperty("key", remittance.keyName())
                .writeStringProperty("created_at", Json.time(remittance.createdAtMs()));
    }
}

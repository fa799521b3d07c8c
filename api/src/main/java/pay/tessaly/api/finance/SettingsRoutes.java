package pay.tessaly.api.finance;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.Requesters;
import pay.tessaly.api.Route;
import pay.tessaly.api.Scope;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.money.finance.FinanceCommand;
import pay.tessaly.money.finance.FinanceQuery;
import pay.tessaly.money.finance.SellerSettings;
import pay.tessaly.money.finance.SellerTerms;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.Verdict;

/**
 * A seller's reserve, balance to keep, payout group and block on debt. A key with an allowance needs approval even for the first,
 * which could put the seller in a group that is paid at once, and would make the intended settings fail.
 */
public final class SettingsRoutes {
    private static final String PATH = "/v1/sellers/{seller}/settings";
    private static final long MAX_HOLD_S = 2 * 366 * 86_400L;

    public static final List<Route> ALL = List.of(
            new Route("PUT", PATH, Route.Access.FINANCE, SettingsRoutes::set)
                    .alsoFor(Scope.PAYOUTS)
                    .that(Route.Trait.CHECKS_ALLOWANCE),
            new Route("GET", PATH, Route.Access.READ, SettingsRoutes::read));

    private SettingsRoutes() {}

    private static void set(Exchange exchange) {
        exchange.requireLevel(FeatureLevel.V0_7);
        String seller = exchange.id(3, "seller");
        Fields body = exchange.body(Set.of("reserve", "keep", "payout_group", "block_if_in_debt", "if_version"));
        Fields reserve = body.has("reserve") ? body.object("reserve", Set.of("bps", "hold_s")) : null;
        var terms = new SellerTerms(
                reserve == null ? 0 : (int) reserve.whole("bps", 0, SellerTerms.WHOLE_BPS),
                reserve == null ? 0 : reserve.whole("hold_s", 1, MAX_HOLD_S) * 1000,
                body.amountsByCurrency("keep", Split.MAX_AMOUNT),
                body.has("payout_group") ? body.id("payout_group") : "",
                body.flag("block_if_in_debt"));
        var set = new FinanceCommand.SetSettings(
                seller, terms, body.whole("if_version", 0, Integer.MAX_VALUE, 0), Requesters.of(exchange));
        Shard shard = Ledgers.of(exchange, seller);
        find(
                exchange,
                seller,
                known -> new VersionedChange(exchange, shard, set.ifVersion(), Verdict.SETTINGS_CHANGED)
                        .make(
                                known.version(),
                                known.terms().equals(terms),
                                () -> answer(exchange, known),
                                () -> Ledgers.write(
                                        exchange, shard, set, saved -> answer(exchange, SellerSettings.read(saved)))));
    }

    private static void read(Exchange exchange) {
        exchange.requireLevel(FeatureLevel.V0_7);
        find(exchange, exchange.id(3, "seller"), known -> answer(exchange, known));
    }

    private static void find(Exchange exchange, String seller, Consumer<SellerSettings> then) {
        Ledgers.ask(
                exchange,
                Ledgers.of(exchange, seller),
                FinanceQuery.Subject.SETTINGS.of(seller, ""),
                answer -> then.accept(SellerSettings.read(answer)));
    }

    private static void answer(Exchange exchange, SellerSettings settings) {
        exchange.json(200, json -> show(settings, json));
    }

    public static void show(SellerSettings settings, JsonBuffer json) {
        SellerTerms terms = settings.terms();
        json.writeStringProperty("seller", settings.seller()).writeNumberProperty("version", settings.version());
        if (terms.reserveMs() > 0) {
            json.writeObjectPropertyStart("reserve")
                    .writeNumberProperty("bps", terms.reserveBps())
                    .writeNumberProperty("hold_s", terms.reserveMs() / 1000)
                    .writeEndObject();
        }
        terms.keep().forEach(json.writeObjectPropertyStart("keep")::writeNumberProperty);
        json.writeEndObject();
        Json.optional(json, "payout_group", terms.group());
        Requesters.write(settings.requester(), json.writeBooleanProperty("block_if_in_debt", terms.blocksInDebt()));
        Json.optional(json, "set_at", settings.version() == 0 ? "" : Json.time(settings.setAtMs()));
    }
}

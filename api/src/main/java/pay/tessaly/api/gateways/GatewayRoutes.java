package pay.tessaly.api.gateways;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.api.DirectoryWrites;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.StandbySetting;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.GatewayEntry;
import pay.tessaly.engine.gateway.GatewayLinks;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.gateway.Gateways;
import pay.tessaly.engine.gateway.TermsInForce;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.recovery.LaterGateways;
import pay.tessaly.engine.recovery.RecoveryStage;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.finance.Finance;
import pay.tessaly.money.finance.FinanceQuery;
import pay.tessaly.money.finance.Schedule;

/** Adds, changes, retires and lists gateways. */
public record GatewayRoutes(GatewayLinks links, Function<Reactor, Gateways> gateways) {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayRoutes.class);
    private static final String GATEWAY = "/v1/gateways/{name}";

    public List<Route> routes() {
        return List.of(
                new Route("PUT", GATEWAY, Route.Access.ADMIN, this::put),
                new Route("GET", GATEWAY, Route.Access.ADMIN, this::show),
                new Route("GET", "/v1/gateways", Route.Access.ADMIN, this::list));
    }

    private void put(Exchange exchange) {
        GatewayEdit edit = new GatewayEdit(exchange, links);
        exchange.requireLevel(FeatureLevel.V0_5);
        // A restore that has lost history may have lost gateways too.
        if (StandbySetting.isOn(exchange.placement())
                && RecoveryStage.of(exchange.placement()) != RecoveryStage.STANDBY) {
            throw Problem.unavailable("the cluster was restored, and waits for `tpay promote`");
        }
        GatewayRoster roster = GatewayRoster.of(exchange.placement());
        GatewayEntry before = edit.subjectIn(roster);
        GatewayEntry after = edit.appliedTo(roster);
        new SwapGuard(exchange, links).check(before, after, () -> {
            if (before == null && !LaterGateways.mayBeAdded(exchange.placement())) {
                askForBackup(exchange);
            } else if (before != null && after.isRetired() && !before.isRetired()) {
                requireNoSchedule(
                        exchange,
                        before,
                        () -> OpenWork.find(
                                exchange,
                                before.place(),
                                () -> save(exchange, edit, before, () -> confirmRetirement(exchange, before)),
                                saga -> {
                                    throw hasOpenWork(saga);
                                }));
            } else {
                save(exchange, edit, before, () -> show(exchange));
            }
        });
    }

    private static void requireNoSchedule(Exchange exchange, GatewayEntry gateway, Runnable then) {
        Shard home = exchange.placement().shards(ShardKinds.LEDGER).get(Finance.HOME);
        exchange.read(home, new Query.OfFinance(FinanceQuery.Subject.SCHEDULES.of("")), answer -> {
            for (Schedule schedule : answer.list(Schedule::read)) {
                if (schedule.plan().terms().gateway().equals(gateway.number())) {
                    throw new Problem(
                            409,
                            "gateway_in_use",
                            "the payout schedule " + schedule.id()
                                    + " names this gateway; stop it, and add one that doesn't");
                }
            }
            then.run();
        });
    }

    private static void askForBackup(Exchange exchange) {
        DirectoryWrites.unaudited(exchange)
                .revise(
                        "",
                        now -> LaterGateways.areExpected(now) ? Map.of() : LaterGateways.ONCE_BACKED_UP,
                        () -> exchange.onceSpread(() -> {
                            throw new Problem(
                                    409,
                                    "backup_needed",
                                    "a restore of the last backup would overlook this gateway, and could charge its orders again;"
                                            + " run `tpay backup` now, and then add the gateway. Later gateways need no such step");
                        }));
    }

    /** @param checked the entry that the accounts were compared with */
    private void save(Exchange exchange, GatewayEdit edit, @Nullable GatewayEntry checked, Runnable then) {
        Function<Placement, Map<String, String>> changes = placement -> {
            GatewayRoster roster = GatewayRoster.of(placement);
            GatewayEntry now = edit.subjectIn(roster);
            GatewayEntry next = edit.appliedTo(roster);
            if (now != null && !links.leadAlike(now, next) && (checked == null || !now.isReachedLike(checked))) {
                throw Problem.unavailable("the gateway has changed meanwhile; send the request again");
            }
            Map<String, String> settings = new TreeMap<>(next.asSetting());
            if (now == null) {
                settings.putAll(LaterGateways.FROM_NOW_ON);
            }
            return settings;
        };
        new DirectoryWrites(exchange).revise(GatewayEntry.PREFIX, changes, () -> {
            GatewayEntry saved = find(exchange);
            LOG.info(
                    "the key {} set the gateway {}, which is {} at {}",
                    exchange.keyName(),
                    saved.name(),
                    Json.name(saved.state()),
                    links.urlOf(saved));
            exchange.onceSpread(then);
        });
    }

    /** A leader may have taken work between the first look and hearing of the change. */
    private void confirmRetirement(Exchange exchange, GatewayEntry before) {
        OpenWork.find(
                exchange,
                before.place(),
                () -> show(exchange),
                saga -> new DirectoryWrites(exchange)
                        .revise(
                                GatewayEntry.PREFIX + before.place(),
                                placement -> GatewayRoster.of(placement)
                                        .all()
                                        .get(before.place())
                                        .in(before.state())
                                        .asSetting(),
                                () -> {
                                    throw hasOpenWork(saga);
                                }));
    }

    private static Problem hasOpenWork(String saga) {
        return new Problem(
                409,
                "gateway_in_use",
                "the payment " + saga + " is still open at this gateway; let it drain, and then retire it");
    }

    private static GatewayEntry find(Exchange exchange) {
        GatewayEntry entry = GatewayRoster.of(exchange.placement()).named(exchange.id(3, "name"));
        if (entry == null) {
            throw Problem.notFound("there is no such gateway");
        }
        return entry;
    }

    private void show(Exchange exchange) {
        GatewayEntry entry = find(exchange);
        exchange.json(200, json -> view(exchange, entry, json));
    }

    private void list(Exchange exchange) {
        exchange.json(
                200,
                json -> Json.objects(
                        json,
                        "gateways",
                        GatewayRoster.of(exchange.placement()).all(),
                        entry -> view(exchange, entry, json)));
    }

    /** Its health is as this node sees it. */
    private void view(Exchange exchange, GatewayEntry entry, JsonBuffer json) {
        Reactor reactor = exchange.reactor();
        var terms = new TermsInForce(reactor, entry.place(), links.flags());
        json.writeStringProperty("name", entry.name())
                .writeNumberProperty("number", entry.number().number())
                .writeStringProperty("state", Json.name(entry.state()))
                .writeStringProperty("url", links.urlOf(entry).toString())
                .writeBooleanProperty(
                        "takes_plain_orders",
                        entry.place() < GatewayRoster.of(exchange.placement()).founded())
                .writeBooleanProperty(
                        "needs_webhook_secret", entry.sealedSecret().equals(GatewayEntry.DISTRUSTED))
                .writeNumberProperty("key_ttl_s", terms.keyTtlMs() / 1000);
        terms.profile().write("profile", json);
        writeRate("rate", entry.rates().all(), json);
        writeRate("refund_rate", entry.rates().refunds(), json);
        writeRate("payout_rate", entry.rates().payouts(), json);
        String problem = gateways.apply(reactor)
                .at(entry.place())
                .health()
                .problem(reactor.loop().nowMs());
        Json.optional(json.writeBooleanProperty("healthy", problem.isEmpty()), "problem", problem);
    }

    private static void writeRate(String name, int perS, JsonBuffer json) {
        if (perS > 0) {
            json.writeNumberProperty(name, perS);
        }
    }
}

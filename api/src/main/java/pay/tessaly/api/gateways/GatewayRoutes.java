package pay.tessaly.api.gateways;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.api.DirectoryWrites;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.api.SettingsRead;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.connector.LogShard;
import pay.tessaly.engine.gateway.GatewayAccounts;
import pay.tessaly.engine.gateway.GatewayEntry;
import pay.tessaly.engine.gateway.GatewayLinks;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.gateway.Gateways;
import pay.tessaly.engine.gateway.TermsInForce;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.recovery.LaterGateways;

/** Adds, changes, retires and lists gateways. */
public record GatewayRoutes(GatewayLinks links, Function<Reactor, Gateways> gateways) {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayRoutes.class);
    private static final String GATEWAY = "/v1/gateways/{name}";

    public List<Route> routes() {
        return List.of(
                new Route("PUT", GATEWAY, Route.Access.ADMIN, this::put)
                        .judging("name", "url", "key", "webhook_secret"),
                new Route("GET", GATEWAY, Route.Access.ADMIN, new SettingsRead(this::show)),
                new Route("GET", "/v1/gateways", Route.Access.ADMIN, new SettingsRead(this::list)));
    }

    private void put(Exchange exchange) {
        GatewayEdit edit = new GatewayEdit(exchange, links);
        exchange.requireLevel(FeatureLevel.V0_5);

        GatewayRoster roster = GatewayRoster.of(exchange.placement());
        GatewayEntry before = edit.subjectIn(roster);
        if (before == null && LogShard.isInUse(exchange.placement())) {
            throw Problem.conflict("one_gateway", "a cluster with a built-in connector can have no other gateway");
        }
        GatewayEntry after = edit.appliedTo(roster);
        var guard = new SwapGuard(exchange, links);
        guard.check(before, after, () -> {
            if (before == null && !LaterGateways.mayBeAdded(exchange.placement())) {
                askForBackup(exchange);
            } else if (before != null && Retirement.isDue(exchange.placement(), before, after)) {
                new Retirement(exchange, before.place())
                        .run(after.state(), () -> save(exchange, edit, guard, before, true));
            } else {
                save(exchange, edit, guard, before, false);
            }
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

    /**
     * @param checked the entry that the accounts were compared with
     * @param isIdle whether a {@link Retirement} has just found no work at it
     */
    private void save(
            Exchange exchange, GatewayEdit edit, SwapGuard guard, @Nullable GatewayEntry checked, boolean isIdle) {
        Function<Placement, Map<String, String>> changes = placement -> {
            GatewayRoster roster = GatewayRoster.of(placement);
            GatewayEntry now = edit.subjectIn(roster);
            GatewayEntry next = edit.appliedTo(roster);
            if (now != null && !links.leadAlike(now, next) && (checked == null || !now.isReachedLike(checked))) {
                throw Problem.unavailable("the gateway has changed meanwhile; send the request again");
            }
            Map<String, String> settings = new TreeMap<>(next.asSetting());
            settings.putAll(guard.binding(placement, next));
            if (now == null) {
                settings.putAll(LaterGateways.FROM_NOW_ON);
            } else {
                settings.putAll(Retirement.ending(placement, now, next, isIdle));
            }
            return settings;
        };
        // Copies of a request may differ in whether a retirement is due, so its first write has one id either way.
        (isIdle
                        ? DirectoryWrites.unaudited(exchange).step("idle")
                        : new DirectoryWrites(exchange).step(GatewayEntry.PREFIX))
                .revise(Retirement.WITH_GATEWAYS, changes, () -> {
                    GatewayEntry saved = find(exchange);
                    LOG.info(
                            "the key {} set the gateway {}, which is {} at {}",
                            exchange.keyName(),
                            saved.name(),
                            Json.name(saved.state()),
                            links.urlOf(saved));
                    exchange.onceSpread(() -> show(exchange));
                });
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
        GatewayAccounts accounts = GatewayAccounts.of(exchange.placement());
        Json.optional(json, "account", Objects.requireNonNullElse(accounts.accountAt(entry.place()), ""));
        terms.profile().write("profile", json);
        json.writeBooleanProperty("one_capture", terms.profile().oneCapture());
        writeRate("rate", accounts.rateOf(entry), json);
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

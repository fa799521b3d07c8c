package pay.tessaly.api.backup;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.api.DirectoryWrites;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.api.Route.Trait;
import pay.tessaly.api.SettingsRead;
import pay.tessaly.api.UnfiledActs;
import pay.tessaly.cluster.archive.control.ArchiveControl;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.StandbySetting;
import pay.tessaly.engine.gateway.GatewayEntry;
import pay.tessaly.engine.gateway.GatewayLinks;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.recovery.Era;
import pay.tessaly.engine.recovery.LaterGateways;
import pay.tessaly.engine.recovery.PayoutGate;
import pay.tessaly.engine.recovery.RecoveryStage;
import pay.tessaly.engine.recovery.RecoveryStatus;
import pay.tessaly.engine.shard.Ids;
import pay.tessaly.engine.shard.Intake;
import pay.tessaly.money.saga.Saga;

/** The calls that take a restored cluster through its {@link RecoveryStage}s. Each can be repeated. */
public final class RestoreRoutes {
    private static final Logger LOG = LoggerFactory.getLogger(RestoreRoutes.class);

    private RestoreRoutes() {}

    public static List<Route> all(ArchiveControl archive, GatewayLinks links, UnfiledActs unfiled) {
        StandbyPromotion standby = new StandbyPromotion(archive, new OldNodes(links), new UnarchivedPayments());
        return List.of(
                new Route("GET", "/v1/restore", Route.Access.READ, new SettingsRead(RestoreRoutes::show)),
                new Route("POST", "/v1/restore/promote", Route.Access.ADMIN, exchange -> promote(exchange, standby))
                        .judging("old_keys")
                        .that(Trait.SERVES_IN_STANDBY),
                new Route("POST", "/v1/restore/gateways", Route.Access.ADMIN, RestoreRoutes::confirmGateways)
                        .judging("names"),
                new Route("POST", "/v1/restore/book", Route.Access.ADMIN, RestoreRoutes::book),
                new Route("POST", "/v1/restore/fail", Route.Access.ADMIN, exchange -> fail(exchange, unfiled))
                        .judging("ids"),
                new Route("POST", "/v1/restore/resume", Route.Access.ADMIN, RestoreRoutes::resume),
                new Route("DELETE", "/v1/restore", Route.Access.ADMIN, RestoreRoutes::finish));
    }

    private static void show(Exchange exchange) {
        requireRestored(exchange);
        long backupAtMs = RecoveryStage.backupAtMs(exchange.placement());

        RecoveryProgress.read(
                exchange,
                requireNonNullElse(exchange.target().parameter("after"), ""),
                progress -> exchange.json(200, json -> {
                    writeStage(exchange, json)
                            .writeStringProperty("backup_taken_at", Json.time(backupAtMs))
                            .writeBooleanProperty("needs_gateways", LaterGateways.areInDoubt(exchange.placement()))
                            .writeBooleanProperty("old_nodes_unfenced", OldNodes.areUnfenced(exchange.placement()))
                            .writeBooleanProperty("payouts_wait", PayoutGate.isAhead(exchange.placement()))
                            .writeNumberProperty("rereading_shards", progress.rereading())
                            .writeBooleanProperty("caught_up", progress.isCaughtUp())
                            .writeBooleanProperty("can_resume", progress.isComplete())
                            .writeBooleanProperty("can_fail", progress.isOutwaited())
                            .writeNumberProperty("looking_up_count", progress.lookingUp())
                            .writeNumberProperty(
                                    "open_payout_breaks", progress.standing().openPayoutBreaks())
                            .writeNumberProperty("unsent_count", progress.unsent());
                    List<RecoveryStatus.Unsent> shown = progress.listed();
                    if (shown.size() == RecoveryStatus.MAX_LISTED) {
                        json.writeStringProperty("next", shown.getLast().key());
                    }
                    Json.objects(
                            json,
                            "unsent",
                            shown,
                            each -> json.writeStringProperty(
                                            "type", Json.name(each.ref().kind()))
                                    .writeStringProperty("id", each.key())
                                    .writeStringProperty("currency", each.currency())
                                    .writeNumberProperty("amount", each.amount()));
                }));
    }

    private static void promote(Exchange exchange, StandbyPromotion standby) {
        Fields body = Fields.parseIfAny(exchange, Set.of("recover", "without_feeds", "old_keys", "old_nodes"));
        Placement before = exchange.placement();
        String lastWrite =
                StandbySetting.predecessor(before).isPresent() ? Json.time(StandbySetting.lastWriteMs(before)) : "";
        Runnable show = () -> exchange.json(200, json -> {
            Json.optional(json, "last_write_at", lastWrite);
            writeStage(exchange, json)
                    .writeBooleanProperty("old_nodes_unfenced", OldNodes.areUnfenced(exchange.placement()));
        });
        standby.promote(exchange, body, () -> lift(exchange, Intake.CHECKOUTS, show));
    }

    /** By this call an operator says which gateways the lost cluster had. */
    private static void confirmGateways(Exchange exchange) {
        requireEverRestored(exchange);
        Fields body = exchange.body(Set.of("names"));
        GatewayRoster roster = GatewayRoster.of(exchange.placement());
        List<GatewayEntry> unnamed = new ArrayList<>(roster.all());
        for (String name : body.texts("names")) {
            if (!Ids.isValid(name)) {
                throw body.invalid("names", "must each be the name of a gateway");
            }
            GatewayEntry known = roster.named(name);
            if (known == null) {
                throw new Problem(
                        409,
                        "gateway_missing",
                        "the restored cluster lacks the gateway " + name + "; add it again with `tpay gateways set`");
            }
            unnamed.remove(known);
        }
        if (!unnamed.isEmpty()) {
            throw body.invalid(
                    "names",
                    "must list every gateway, retired ones too, and lacks "
                            + unnamed.getFirst().name());
        }
        Runnable show = () -> exchange.json(200, json -> writeStage(exchange, json));
        if (stage(exchange) == RecoveryStage.LIVE) {
            show.run();
        } else {
            new DirectoryWrites(exchange)
                    .revise(GatewayEntry.PREFIX, _ -> LaterGateways.NAMED, () -> exchange.onceSpread(show));
        }
    }

    private static void book(Exchange exchange) {
        requirePromoted(exchange);
        LostPayments.book(exchange, lost -> showBooked(exchange, lost));
    }

    private static void showBooked(Exchange exchange, LostPayments lost) {
        exchange.json(
                200,
                json -> writeStage(exchange, json)
                        .writeNumberProperty("booked", lost.booked())
                        .writeNumberProperty("posting", lost.posting())
                        .writeNumberProperty(
                                "overstated_count", lost.overstated().size())
                        .writePOJOProperty("overstated", lost.overstated().keySet()));
    }

    private static void fail(Exchange exchange, UnfiledActs unfiled) {
        requirePromoted(exchange);
        Fields body = exchange.body(Set.of("ids", "which"));
        if (body.has("ids") == body.has("which")
                || (body.has("which") && !body.text("which").equals("all"))) {
            throw body.invalid("ids", "must list what to fail, unless which is all");
        }
        List<String> keys = body.has("ids") ? body.texts("ids") : List.of();
        if (!keys.stream().map(UnsentTransfers::keyOf).allMatch(RestoreRoutes::isKey)) {
            throw body.invalid("ids", "must each be SELLER/ID or CHECKOUT/ID, as `tpay recover` lists them");
        }
        UnsentTransfers.fail(
                exchange,
                keys,
                unfiled,
                found -> exchange.json(
                        200,
                        json -> json.writeNumberProperty(
                                        "failed", found.failed().size())
                                .writeNumberProperty("waiting", found.waiting().size())));
    }

    private static boolean isKey(String text) {
        return Saga.hasOwner(text) && Ids.isValid(Saga.ownerOf(text)) && Ids.isValid(Saga.idOf(text));
    }

    /** By this call an operator says that the clients have sent everything again. It begins an {@link Era}, and closes the {@link PayoutGate}. */
    private static void resume(Exchange exchange) {
        requirePromoted(exchange);
        Fields body = exchange.body(Set.of("unsent"));
        boolean sendsUnsent = body.has("unsent");
        if (sendsUnsent && !body.text("unsent").equals("send")) {
            throw body.invalid("unsent", "must be send");
        }
        if (stage(exchange) != RecoveryStage.REPLAYING) {
            LostPayments.book(exchange, lost -> RestoreHolds.place(exchange, lost, () -> showBooked(exchange, lost)));
            return;
        }
        if (OldNodes.areUnfenced(exchange.placement())) {
            throw OldNodes.unfenced();
        }
        if (LaterGateways.areInDoubt(exchange.placement())) {
            throw gatewaysUnnamed();
        }
        requireComplete(exchange, progress -> {
            LostPayments.book(exchange, lost -> {
                lost.requirePosted();
                if (progress.unsent() > 0 && !sendsUnsent) {
                    throw new Problem(
                            409,
                            "undecided",
                            progress.unsent() + " open refunds and payouts aren't at the gateway;"
                                    + " `tpay recover` lists them, and says how to fail or send them");
                }
                Runnable payouts = () ->
                        lift(exchange, Intake.PAYOUTS, () -> exchange.onceSpread(() -> showBooked(exchange, lost)));
                // Booking may have taken long, and a run may have been started again meanwhile.
                requireComplete(
                        exchange,
                        _ -> RestoreHolds.place(exchange, lost, () -> lift(exchange, Intake.REFUNDS, payouts)));
            });
        });
    }

    static Problem gatewaysUnnamed() {
        return new Problem(
                409,
                "gateways_unnamed",
                "a gateway may have been added after the backup; name them all with `tpay recover --gateways`");
    }

    private static void requireComplete(Exchange exchange, Consumer<RecoveryProgress> then) {
        RecoveryProgress.read(exchange, "", progress -> {
            if (!progress.isComplete()) {
                throw Problem.unavailable("the cluster has yet to see all that the lost one did");
            }
            then.accept(progress);
        });
    }

    private static void finish(Exchange exchange) {
        if (!stage(exchange).hasResumed()) {
            throw new Problem(409, "not_reconciled", "run `tpay recover --resume` first");
        }
        boolean wasRestored = stage(exchange) != RecoveryStage.LIVE || RecoveryStage.hasOutwaited(exchange.placement());
        new DirectoryWrites(exchange)
                .revise(
                        PayoutGate.PREFIX,
                        PayoutGate::finishing,
                        () -> exchange.onceSpread(() -> exchange.json(
                                200,
                                json -> json.writeBooleanProperty("searching", stage(exchange) != RecoveryStage.LIVE)
                                        .writeBooleanProperty("was_restored", wasRestored))));
    }

    /** An operator's own pause stays. */
    private static void lift(Exchange exchange, Intake kind, Runnable then) {
        if (!kind.isPausedByRestore(exchange.placement())) {
            then.run();
            return;
        }
        long wallMs = exchange.reactor().loop().wallMs();
        new DirectoryWrites(exchange)
                .revise(kind.pause().name(), now -> RestoredSettings.lifting(now, kind, wallMs), () -> {
                    LOG.info("the key {} ended the restore's pause of {}", exchange.keyName(), Json.name(kind));
                    then.run();
                });
    }

    private static void requireRestored(Exchange exchange) {
        if (StandbySetting.isOn(exchange.placement())) {
            throw new Problem(
                    409, "not_promoted", "this cluster was restored from an archive, and waits for `tpay promote`");
        }
        if (stage(exchange) == RecoveryStage.LIVE) {
            throw Problem.notFound("this cluster isn't recovering from a restore");
        }
    }

    /** A step that is repeated after the finish still has its input checked. */
    static void requireEverRestored(Exchange exchange) {
        if (stage(exchange) == RecoveryStage.LIVE && !RecoveryStage.hasOutwaited(exchange.placement())) {
            requireRestored(exchange);
        }
    }

    private static void requirePromoted(Exchange exchange) {
        requireRestored(exchange);
        if (stage(exchange) == RecoveryStage.STANDBY) {
            throw new Problem(409, "not_promoted", "stop the original for good, and run `tpay promote` first");
        }
    }

    private static RecoveryStage stage(Exchange exchange) {
        return RecoveryStage.of(exchange.placement());
    }

    static JsonBuffer writeStage(Exchange exchange, JsonBuffer json) {
        Json.optional(json, "era", Era.of(exchange.placement()));
        return json.writeStringProperty("stage", Json.name(stage(exchange)));
    }
}

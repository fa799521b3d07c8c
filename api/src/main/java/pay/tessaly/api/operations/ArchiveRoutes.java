package pay.tessaly.api.operations;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.api.DirectoryWrites;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.archive.control.ArchiveControl;
import pay.tessaly.cluster.archive.control.ArchiveStatus;
import pay.tessaly.cluster.archive.control.StoreCheck;
import pay.tessaly.cluster.objects.StoreAddress;
import pay.tessaly.cluster.placement.ArchiveMove;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.placement.ArchiveSetting.Stage;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Setting;
import pay.tessaly.cluster.placement.StandbySetting;
import pay.tessaly.cluster.placement.Tiering;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;

/** Turning the archive on, choosing whether to wait for it and how much of each disk the history may take, and looking at it. */
record ArchiveRoutes(ArchiveControl archive) {
    private static final String PATH = "/v1/cluster/archive";
    private static final int MAX_URL_CHARS = 1024;
    private static final long MAX_KEPT_BYTES = 1_000_000_000_000_000L;

    List<Route> routes() {
        return List.of(
                new Route("GET", PATH, Route.Access.READ, this::show),
                new Route("PUT", PATH, Route.Access.ADMIN, this::enable).judging("url"),
                new Route("DELETE", PATH, Route.Access.ADMIN, this::cancel),
                new Route("PUT", PATH + "/keep-local", Route.Access.ADMIN, this::keepLocal).judging("spare_url"));
    }

    private void enable(Exchange exchange) {
        Fields body = exchange.body(Set.of("url", "replace", "wait"));
        String url = addressIn(body, "url");
        if (StandbySetting.isOn(exchange.placement())) {
            throw new Problem(
                    409, "not_promoted", "a drill or a standby must not start an archive beside its original's");
        }
        boolean replaces = body.flag("replace");
        exchange.requireLevel(FeatureLevel.V0_5);
        ArchiveSetting upcoming = ArchiveMove.upcoming(exchange.placement());
        ArchiveSetting old = upcoming != null ? upcoming : ArchiveSetting.of(exchange.placement());
        boolean waits = body.has("wait")
                ? body.flag("wait")
                : (old == null || !old.stage().trails());
        Predicate<Placement> isDone = placement -> !replaces && isAt(placement, url);
        if (isDone.test(exchange.placement())) {
            new DirectoryWrites(exchange)
                    .revise(
                            ArchiveSetting.PREFIX,
                            placement -> body.has("wait") ? switched(placement, waits) : Map.of(),
                            () -> show(exchange));
            return;
        }
        String spare = Tiering.SPARE_STORE.findIn(exchange.placement()).orElse(null);
        onceOpen(
                exchange,
                url,
                // It may be the only store that is left. Nothing more is evicted then.
                spare == null || StoreAddress.overlap(spare, url) ? null : spare,
                () -> new DirectoryWrites(exchange)
                        .revise(
                                ArchiveSetting.PREFIX,
                                placement -> isDone.test(placement)
                                        ? Map.of()
                                        : ArchiveMove.to(archive.newEpoch(placement, url, waits), placement),
                                () -> leave(exchange)));
    }

    static String addressIn(Fields body, String field) {
        String url = body.text(field);
        if (url.isEmpty() || url.length() > MAX_URL_CHARS || url.chars().anyMatch(Character::isISOControl)) {
            throw Problem.invalid(field, "must be 1 to " + MAX_URL_CHARS + " characters, none of them a control");
        }
        return url;
    }

    /** It needs no store, since it is the way out while that is down. */
    private static Map<String, String> switched(Placement placement, boolean waits) {
        ArchiveSetting setting = settled(placement);
        if (setting == null || waits != setting.stage().trails()) {
            return Map.of();
        }
        if (waits && !setting.stage().protects()) {
            throw new Problem(
                    409,
                    "archive_in_use",
                    "payments can wait for the archive only once it has caught up; `tpay archive status` says how far it is");
        }
        return ArchiveMove.switching(setting, placement);
    }

    private static @Nullable ArchiveSetting settled(Placement placement) {
        if (ArchiveMove.upcoming(placement) != null) {
            throw Problem.unavailable("the uploads to the archive that was replaced are still ending");
        }
        return ArchiveSetting.of(placement);
    }

    private void leave(Exchange exchange) {
        archive.tellLeftStores();
        show(exchange);
    }

    /** False if there is no archive. One that is elsewhere is an error. */
    private static boolean isAt(Placement placement, String url) {
        ArchiveSetting setting = ArchiveSetting.of(placement);
        if (setting != null && !StoreAddress.isSame(setting.url(), url)) {
            throw new Problem(
                    409,
                    "archive_in_use",
                    "the cluster has its archive at " + setting.url()
                            + " already; `tpay archive enable --replace` gives that up");
        }
        return setting != null;
    }

    private static void requireNone(StoreCheck.@Nullable Obstacle obstacle) {
        if (obstacle != null) {
            // It has a code of its own, since the same request succeeds once the store is put right.
            throw obstacle.mayPass()
                    ? Problem.unavailable(obstacle.detail())
                    : new Problem(422, "unusable_store", obstacle.detail());
        }
    }

    /** Once it is on, a restore takes it for complete, and nothing in the store would say that it no longer is. */
    private void cancel(Exchange exchange) {
        exchange.requireLevel(FeatureLevel.V0_5);
        new DirectoryWrites(exchange)
                .revise(
                        ArchiveSetting.PREFIX,
                        placement -> {
                            ArchiveSetting setting = settled(placement);
                            if (setting != null
                                    && (setting.stage().isComplete() || ArchiveMove.holdsTransfers(placement))) {
                                throw new Problem(
                                        409,
                                        "archive_in_use",
                                        "an archive that passes for complete can't be turned off; let `tpay archive trail` finish first");
                            }
                            if (setting != null && Tiering.isUsed(placement)) {
                                throw new Problem(
                                        409,
                                        "archive_in_use",
                                        "old history may be only in the archive, so it can't be turned off; `tpay archive enable --replace` moves it to another store");
                            }
                            return ArchiveMove.endingWait(
                                    setting == null ? Map.of() : change(setting.at(Stage.OFF)), placement);
                        },
                        () -> show(exchange));
    }

    private void keepLocal(Exchange exchange) {
        Fields body = exchange.body(Set.of("bytes", "spare_url"));
        long bytes = body.whole("bytes", 0, MAX_KEPT_BYTES, Tiering.KEEP_ALL);
        String spares = body.has("spare_url") ? addressIn(body, "spare_url") : null;
        exchange.requireLevel(FeatureLevel.V0_7);
        Runnable save = () -> new DirectoryWrites(exchange)
                .revise(ArchiveSetting.PREFIX, placement -> keeping(placement, bytes, spares), () -> show(exchange));
        ArchiveSetting setting = ArchiveSetting.of(exchange.placement());
        // An earlier release's restore of a backup kept the old cluster's spare store, which these nodes haven't
        // tested.
        String untested = spares != null || Tiering.isUsed(exchange.placement())
                ? spares
                : Tiering.SPARE_STORE.findIn(exchange.placement()).orElse(null);
        if (untested == null || setting == null || StoreAddress.overlap(untested, setting.url())) {
            save.run();
        } else {
            onceOpen(exchange, untested, setting.url(), save);
        }
    }

    private void onceOpen(Exchange exchange, String url, @Nullable String apartFrom, Runnable then) {
        archive.open(
                url,
                apartFrom,
                obstacle -> exchange.resume(() -> {
                    requireNone(obstacle);
                    then.run();
                }));
    }

    private static Map<String, String> keeping(Placement placement, long bytes, @Nullable String spares) {
        if (bytes == Tiering.KEEP_ALL && spares == null && !Tiering.isUsed(placement)) {
            return Map.of();
        }
        ArchiveSetting setting = ArchiveSetting.of(placement);
        if (setting == null) {
            throw new Problem(
                    409,
                    "no_archive",
                    "old history can leave the disks only for an archive; run `tpay archive enable` first");
        }
        if (spares == null
                ? bytes != Tiering.KEEP_ALL && !Tiering.hasSecondStore(placement)
                : StoreAddress.overlap(spares, setting.url())) {
            throw new Problem(
                    409,
                    "no_spare",
                    "evicted history must outlive the loss of the archive's store, so name another bucket, or a folder outside it, with --spare");
        }
        Map<String, String> budget = Tiering.BUDGET.to(bytes);
        return spares == null ? budget : Setting.together(budget, Tiering.SPARE_STORE.to(spares));
    }

    private static Map<String, String> change(ArchiveSetting setting) {
        return ArchiveSetting.SETTING.to(setting);
    }

    private void show(Exchange exchange) {
        archive.status(status ->
                exchange.resume(() -> exchange.json(200, json -> show(status, exchange.placement(), json))));
    }

    private static void show(@Nullable ArchiveStatus status, Placement placement, JsonBuffer json) {
        Stage stage = status == null ? Stage.OFF : status.shownStage();
        json.writeStringProperty("state", Json.name(stage == Stage.CLOSED ? Stage.CLOSING : stage));
        if (status != null) {
            json.writeStringProperty("url", status.setting().url())
                    .writeBooleanProperty("wait", !stage.trails())
                    .writeNumberProperty("lag_ms", status.lagMs())
                    .writeNumberProperty("history_left_bytes", status.historyLeft())
                    .writeNumberProperty("evicted_bytes", status.evicted())
                    .writePOJOProperty("shards_left", status.shardsLeft())
                    .writePOJOProperty("nodes_left", status.nodesLeft());
            if (Tiering.budgetBytes(placement) != Tiering.KEEP_ALL) {
                json.writeNumberProperty("keep_local_bytes", Tiering.budgetBytes(placement));
            }
            boolean evicts = status.evicted() > 0 || Tiering.budgetBytes(placement) != Tiering.KEEP_ALL;
            json.writeBooleanProperty("needs_spare", evicts && !Tiering.hasSecondStore(placement));
            Json.optional(
                    json, "spare_url", Tiering.SPARE_STORE.findIn(placement).orElse(""));
            Json.objects(
                    json,
                    "problems",
                    status.problems().entrySet(),
                    problem -> json.writeStringProperty("node", problem.getKey())
                            .writeStringProperty("detail", problem.getValue()));
        }
    }
}

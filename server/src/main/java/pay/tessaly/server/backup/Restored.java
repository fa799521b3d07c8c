package pay.tessaly.server.backup;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.server.access.ApiKey;
import pay.tessaly.server.access.CallbackSecrets;
import pay.tessaly.server.api.Exchange;
import pay.tessaly.server.api.Problem;
import pay.tessaly.server.api.Route;
import pay.tessaly.server.json.Json;
import pay.tessaly.server.reconcile.Standing;
import pay.tessaly.server.shard.Intake;

/** The rules of a cluster that was restored, and so has forgotten what it did after its backup. */
public final class Restored {
    /** When the backup was taken. While it is set, the gateway is searched before an operation is asked for. */
    private static final String SETTING = "restored-from";

    /** The value of a pause that the restore made. */
    private static final String GUARDED = "restore";

    public static final List<Route> ROUTES = List.of(
            new Route("GET", "/v1/restore", Route.Access.READ, Restored::show),
            new Route("DELETE", "/v1/restore", Route.Access.ADMIN, Restored::end));

    private Restored() {}

    /**
     * Balances may include funds that have left, so nothing new is paid out or refunded until those are known. Any
     * credential may have been withdrawn since, so none works until an admin vouches for it.
     */
    public static Map<String, String> settings(Manifest backup) {
        Map<String, String> settings =
                new TreeMap<>(ApiKey.suspendAll(backup.placement().settings()));
        settings.putAll(CallbackSecrets.DISTRUSTED);
        settings.put(SETTING, Long.toString(backup.takenAtMs()));
        settings.put(Intake.PAYOUTS.setting(), GUARDED);
        settings.put(Intake.REFUNDS.setting(), GUARDED);
        return settings;
    }

    public static boolean searchesFirst(Placement placement) {
        return placement.settings().containsKey(SETTING);
    }

    public static OptionalLong backupAtMs(Placement placement) {
        String atMs = placement.settings().get(SETTING);
        return atMs == null ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(atMs));
    }

    public static boolean guards(Placement placement, Intake kind) {
        return GUARDED.equals(placement.settings().get(kind.setting()));
    }

    /** Goes on once no payout that the backup lacks is still counted in a seller's balance. */
    public static void whenSafeToResume(Exchange exchange, Intake kind, Runnable then) {
        Standing.read(exchange, standing -> {
            if (kind == Intake.PAYOUTS && standing.openPayoutBreaks() > 0) {
                throw new Problem(
                        409,
                        "not_reconciled",
                        standing.openPayoutBreaks()
                                + " breaks about payouts are open; run `tpay recover`, or resolve them");
            }
            // It also holds for a few seconds after any change of leader, so it is worth a retry.
            if (!standing.caughtUp()) {
                throw Problem.unavailable(
                        "reconciliation has yet to catch up since the restore; `tpay recover` waits for it");
            }
            then.run();
        });
    }

    private static void show(Exchange exchange) {
        String backupAtMs = exchange.placement().settings().get(SETTING);
        if (backupAtMs == null) {
            throw Problem.notFound("this cluster isn't recovering from a restore");
        }
        Standing.read(
                exchange,
                standing -> exchange.json(
                        200,
                        json -> json.writeStringProperty("backup_taken_at", Json.time(Long.parseLong(backupAtMs)))
                                .writeBooleanProperty("caught_up", standing.caughtUp())
                                .writeNumberProperty("open_payout_breaks", standing.openPayoutBreaks())));
    }

    private static void end(Exchange exchange) {
        if (guards(exchange.placement(), Intake.PAYOUTS) || guards(exchange.placement(), Intake.REFUNDS)) {
            throw new Problem(409, "not_reconciled", "run `tpay recover` first");
        }
        exchange.configure(
                SETTING, "", () -> exchange.json(200, json -> json.writeBooleanProperty("searching", false)));
    }
}

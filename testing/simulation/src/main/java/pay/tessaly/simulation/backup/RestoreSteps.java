package pay.tessaly.simulation.backup;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.api.access.CallbackSecrets;
import pay.tessaly.api.backup.RestoredSettings;
import pay.tessaly.cluster.directory.Refounding;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.engine.backup.Manifest;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** What an operator does with a backup. */
record RestoreSteps(World world) {
    private static final long PATIENCE_MS = 120_000;

    /** Starts the machines, which must be stopped, on a copy of the backup. */
    void start(Manifest manifest, Disk backup, Placement members) {
        Placement old = manifest.placement();
        Map<String, String> settings = new TreeMap<>(RestoredSettings.of(manifest));
        // As if the admin had vouched for the secret at once, so that old callbacks reach the new cluster.
        settings.keySet().removeAll(CallbackSecrets.DISTRUSTED.keySet());
        Refounding refounding =
                new Refounding(old, old.clusterId() + world.time().nowMs(), List.copyOf(members.members()), settings);
        for (Machine machine : world.machines()) {
            MemoryDisk disk = MemoryDisk.spare(world.time());
            refounding.prepare(machine.name(), backup, disk);
            machine.replaceDisk(disk);
        }
        world.machines().forEach(Machine::start);
        Violation.unless(
                world.time().passUntil(world::isReady, PATIENCE_MS), "the restored cluster never got ready: %s", world);
    }

    void startAndPromote(Copier.Copy copy, Disk backup) {
        start(copy.manifest(), backup, copy.manifest().placement());
        promote();
    }

    void promote() {
        require("promote", "");
    }

    void nameGateways(String... names) {
        require("gateways", "{\"names\": [\"" + String.join("\", \"", names) + "\"]}");
    }

    /** For a cluster that has added no gateway since its backup. */
    void nameKnownGateways() {
        nameGateways(world.client()
                .get("/v1/gateways")
                .path("gateways")
                .valueStream()
                .map(each -> each.path("name").asString())
                .toArray(String[]::new));
    }

    /** Waits until {@code GET /v1/restore} has this flag. */
    void await(String flag) {
        long untilMs = world.time().nowMs() + PATIENCE_MS;
        while (!world.client().get("/v1/restore").path(flag).asBoolean()) {
            Violation.unless(world.time().nowMs() < untilMs, "the recovery never got to %s", flag);
            world.time().passMs(1000);
        }
    }

    /** Books what the feed shows, and waits until the ledger has it. */
    Reply book() {
        return requireNone("posting", "book", "");
    }

    void failUnsent() {
        requireNone("waiting", "fail", "{\"which\": \"all\"}");
    }

    private Reply requireNone(String count, String step, String body) {
        long untilMs = world.time().nowMs() + PATIENCE_MS;
        Reply reply;
        do {
            reply = require(step, body);
            Violation.unless(world.time().nowMs() < untilMs, "%s never ended: %s", step, reply);
        } while (reply.number(count) > 0);
        return reply;
    }

    Reply resume(String body) {
        Reply resumed = resumeSales(body);
        openPayouts();
        return resumed;
    }

    /** The list of pending payouts is empty, so those must have been found in another way. */
    void openPayouts() {
        if (world.client()
                .await("GET", "/v1/restore", "")
                .body()
                .path("payouts_wait")
                .asBoolean(false)) {
            nameKnownGateways();
            require("pending", "{}");
            require("payouts", "{\"old_nodes\": \"destroyed\"}");
        }
    }

    Reply resumeSales(String body) {
        await("can_resume");
        return require("resume", body);
    }

    /** It also waits for every shard to hear of it. */
    void finish() {
        Reply reply = world.client().await("DELETE", "/v1/restore", "");
        Violation.unless(!reply.body().path("searching").asBoolean(true), "the finish failed: %s", reply);
        world.time().passMs(3000);
    }

    /** Gives the status of a verification. Leaders may still be moving to their places, and each new one starts again. */
    String verify() {
        String status = "running";
        for (int polls = 0; polls < 20 && status.equals("running"); polls++) {
            world.time().passMs(500);
            status = world.client().await("PUT", "/v1/verifications/v", "{}").text("status");
        }
        return status;
    }

    /** It also waits for every node to hear of the step. */
    Reply require(String step, String body) {
        Reply reply = world.client().await("POST", "/v1/restore/" + step, body);
        Violation.unless(reply.isSuccess(), "%s failed: %s", step, reply);
        world.time().passMs(1000);
        return reply;
    }
}

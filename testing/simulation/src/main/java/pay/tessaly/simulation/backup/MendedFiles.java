package pay.tessaly.simulation.backup;

import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.simulation.check.ReplicasAgree;
import pay.tessaly.simulation.split.Censor;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Client;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Under a disk budget, one kind of file is damaged or lost on one node. Commands have just ended what old records were kept for, so
 * its peers thin their outlines. The node then mends its files from theirs, and applies those commands again. All replicas must have the
 * same state at the same entry, and in the end the same history and no damage.
 */
public final class MendedFiles implements Scenario {
    private static final List<String> KINDS = List.of("outlines", "index", "segments", "history", "checkpoint");

    /** Each kind is damaged and lost, and four more stories follow. */
    public static final int COUNT = 2 * KINDS.size() + 4;

    private static final List<Integer> SHARDS = List.of(1, 2);

    private static final int WAITING = 4;

    /** Long enough for the eviction to come first. */
    private static final int DUE_S = 45;

    /** An outline is looked at again after 30 s, and then after 90. */
    private static final long THINNED_MS = 150_000;

    private static final long SAMPLE_EVERY_MS = 10;

    private final World world;
    private final Timeline time;
    private final Client client;
    private final Enabling archive;
    private final EvictedOrders orders;
    private final ReplicasAgree agreement;

    public MendedFiles(World world) {
        this.world = world;
        time = world.time();
        client = world.client();
        archive = Enabling.atOnce(world);
        orders = new EvictedOrders(world);
        agreement = new ReplicasAgree(world);
    }

    @Override
    public void inspect() {
        int story = Math.floorMod(time.seed(), COUNT);
        switch (COUNT - story) {
            case 1 -> startOnASlowCopy();
            case 2 -> replaceThePeersOfADamagedIndex();
            case 3 -> restartAllWhileOneLacksItsIndex();
            case 4 -> damageWhatNobodyReads();
            default -> mendAmidCommands(KINDS.get(story / 2), story % 2 == 0);
        }
        orders.await(
                () -> world.machines().stream().noneMatch(each -> each.disk().isDamaged()), "the repairs");
        agreement.inspect();
        orders.readOrders();
    }

    private void mendAmidCommands(String kind, boolean isLost) {
        Machine victim = killAmidCommands(kind.equals("segments"));
        List<String> files = filesOf(victim, kind);
        Violation.unless(!files.isEmpty(), "%s has no %s", victim, kind);
        files.forEach(isLost ? victim.disk()::lose : name -> flipLastBit(victim, name));
        orders.sellNew(20);
        time.passMs(THINNED_MS);
        startAndCompare(victim);
    }

    /** A copy of a running node's folder takes its checkpoints and its log first, and the histories' files once the outlines are thinned. */
    private void startOnASlowCopy() {
        Machine victim = killAmidCommands(false);
        MemoryDisk earlier = victim.disk().copyAsRead();
        victim.start();
        orders.sellNew(20);
        time.passMs(THINNED_MS);

        victim.replaceDisk(earlier.copyFiles(
                name -> name.matches("shards/[12]/(history|index|outlines|segments).*"),
                victim.disk().copyAsRead()));
        startAndCompare(victim);
    }

    /** The node stops just after the commands, so it has them only in its log, and must apply them again. */
    private Machine killAmidCommands(boolean keepsSegments) {
        long dueMs = time.nowMs() + DUE_S * 1000L;
        for (int number = 0; number < WAITING; number++) {
            sellWaiting(number, Instant.ofEpochMilli(Timeline.EPOCH_MS + dueMs));
        }
        orders.sellNew(60);
        if (keepsSegments) {
            world.store().refuseWrites(name -> name.contains("/spare/"));
        }
        archive.keepNothingLocal();
        Machine victim = world.anyMachine();
        time.passMs(dueMs - time.nowMs());
        sampleFor(victim, 4000);
        time.passMs(1000);
        for (int number = 0; number < WAITING; number++) {
            release("/v1/checkouts/called-" + number, number % 2 == 0);
        }
        time.passMs(time.between(200, 1500));

        victim.kill();
        return victim;
    }

    private void startAndCompare(Machine victim) {
        victim.start();
        sampleFor(victim, 3000);
        orders.sellNew(3);
        awaitCurrent(victim);
    }

    private void sampleFor(Machine machine, long durationMs) {
        long untilMs = time.nowMs() + durationMs;
        time.repeat(SAMPLE_EVERY_MS, () -> time.nowMs() < untilMs, () -> agreement.sample(machine));
    }

    private void release(String checkout, boolean afterRefund) {
        if (afterRefund) {
            String refund = "{\"seller\": \"bob\", \"amount\": 300}";
            Promotion.expect(client.await("PUT", checkout + "/refunds/r?wait=5", refund), "status", "succeeded");
        }
        Promotion.expect(client.await("POST", checkout + "/legs/bob/release", ""), "status", "released");
    }

    /** A call releases one order's funds, and a time another's. The third's shopper never comes back. */
    private void sellWaiting(int number, Instant due) {
        sell("called-" + number, "\"tok\"", ", \"payable_on_release\": true", "completed");
        sell("timed-" + number, "\"tok\"", ", \"payable_at\": \"" + due + '"', "completed");
        String challenge = """
            "tok_3ds", "three_d_secure": {"return_url": "https://shop.example", "timeout_s": %d}""".formatted(DUE_S);
        sell("challenged-" + number, challenge, "", "requires_action");
    }

    private void sell(String id, String method, String terms, String status) {
        String order = """
            {"shopper": "u", "currency": "USD", "payment_method": %s, "legs": [{"seller": "bob", "amount": 1000%s}]}""".formatted(method, terms);
        Promotion.expect(client.await("PUT", "/v1/checkouts/" + id + "?wait=5", order), "status", status);
    }

    /** The scrubber soon finds it, so the damage comes anew whenever a peer is replaced. No key may come from the store. */
    private void replaceThePeersOfADamagedIndex() {
        orders.sellNew(40);
        archive.keepNothingLocal();
        orders.awaitEviction();
        Runnable mendStore = world.store().hangRanges();
        for (Machine replaced : world.machines()) {
            replaced.wipe();
            Machine lender = time.any(
                    world.machines().stream().filter(each -> each != replaced).toList());
            flipLastBit(lender, filesOf(lender, "index").getFirst());
            replaced.start();
            awaitCurrent(replaced);
            orders.await(() -> !lender.disk().isDamaged(), "the index to be mended");
        }
        mendStore.run();
    }

    /** No store says where the logs end, so the two others may start only once the third has told them of its own. */
    private void restartAllWhileOneLacksItsIndex() {
        client.await("PUT", Enabling.PATH, Enabling.waiting(false));
        orders.sellNew(40);
        archive.keepNothingLocal();
        orders.awaitEviction();
        Runnable mendStore = world.store().hangRanges();
        Runnable letCopy = Censor.withholdAnswersWith(world, "INDEX");
        Machine victim = world.anyMachine();
        world.machines().forEach(Machine::kill);
        filesOf(victim, "index").forEach(victim.disk()::lose);
        world.machines().forEach(Machine::start);
        orders.await(
                () -> SHARDS.stream()
                        .allMatch(shard -> world.machines().stream().anyMatch(each -> each.leads(shard))),
                "leaders without the node that lacks its index");
        orders.sellNew(20);
        // The ledger may have evicted nothing yet, and then finds its keys on its own disk.
        int checkouts = SHARDS.getFirst();
        Violation.unless(
                victim.inspect(checkouts) == null
                        && filesOf(victim, "index").stream().noneMatch(name -> name.startsWith("shards/" + checkouts)),
                "%s had an index too soon for this story",
                victim);
        letCopy.run();
        mendStore.run();
        awaitCurrent(victim);
    }

    /** On each node, while it runs and no request comes. One then loses its segments, and mustn't pass for current without them. */
    private void damageWhatNobodyReads() {
        orders.sellNew(250);
        time.passMs(5000);
        for (Machine machine : world.machines()) {
            for (String kind : List.of("index", "checkpoint")) {
                filesOf(machine, kind).forEach(name -> flipLastBit(machine, name));
                Violation.unless(
                        time.passUntil(() -> !machine.disk().isDamaged(), 30_000), "%s keeps a bad %s", machine, kind);
                awaitCurrent(machine);
            }
        }
        Machine victim = world.anyMachine();
        List<String> segments = filesOf(victim, "segments");
        Violation.unless(!segments.isEmpty(), "%s has no segments", victim);
        victim.kill();
        segments.forEach(victim.disk()::lose);
        Runnable letCopy = Censor.withholdAnswersWith(world, "old-0");
        victim.start();
        Violation.unless(!time.passUntil(() -> isCurrent(victim), 10_000), "%s is current with no segments", victim);
        letCopy.run();
        awaitCurrent(victim);
    }

    private static void flipLastBit(Machine machine, String name) {
        long last = machine.disk().size(name) - 1;
        byte[] flipped = machine.disk().read(name, last, 1);
        flipped[0] ^= 1;
        machine.disk().damage(name, last, flipped);
    }

    /** A kind is one file of each shard, or a folder. */
    private static List<String> filesOf(Machine machine, String kind) {
        return SHARDS.stream()
                .map(shard -> "shards/" + shard + '/' + kind)
                .flatMap(path -> Stream.concat(
                        Stream.of(path), machine.disk().list(path).stream().map(name -> path + '/' + name)))
                .filter(name -> machine.disk().size(name) > 0)
                .toList();
    }

    private void awaitCurrent(Machine machine) {
        orders.await(() -> isCurrent(machine), machine + " to be current");
    }

    private static boolean isCurrent(Machine machine) {
        return SHARDS.stream()
                .map(machine.node().view().replicas()::get)
                .allMatch(replica -> replica != null && replica.state() == ReplicaStatus.State.CURRENT);
    }
}

package pay.tessaly.simulation.backup;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.simulation.split.Censor;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Client;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.MemoryStore;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** The disk as a cache: what stays within a budget, and what a new replica may do before it has its segments. */
public final class CacheStories implements Scenario {
    private static final List<Consumer<CacheStories>> STORIES = List.of(
            CacheStories::nodesStayWithinTheirBudget,
            CacheStories::emptyNodeVotesFirst,
            CacheStories::oldCopyStaysUntilTheNewOneIsWhole,
            CacheStories::unstoredSegmentsOutliveRebuilds,
            CacheStories::allIndexesAreLost,
            CacheStories::indexIsLostAmidRefunds,
            CacheStories::secondBackupFetchesNothing,
            CacheStories::outlinesLetEndedHoldsGo,
            CacheStories::oldCopyStaysWhileAnyReplicaIsShort);

    public static final int COUNT = STORIES.size();

    private static final int CHECKOUTS = 1;
    private static final int LEDGER = 2;

    private static final long ROOMY_BUDGET_BYTES = 1_000_000_000;

    /** For two rounds of outlining, on nodes that are within their budget. */
    private static final long ROUNDS_MS = 150_000;

    private final World world;
    private final Timeline time;
    private final Client client;
    private final MemoryStore store;
    private final Enabling archive;
    private final EvictedOrders orders;

    public CacheStories(World world) {
        this.world = world;
        time = world.time();
        client = world.client();
        store = world.store();
        archive = Enabling.atOnce(world);
        orders = new EvictedOrders(world);
    }

    @Override
    public void inspect() {
        STORIES.get(Math.floorMod(time.seed(), COUNT)).accept(this);
    }

    private void nodesStayWithinTheirBudget() {
        orders.sellNew(500);
        long sealedBefore = bytesIn(world.anyMachine(), "segments");
        long budget = bytesOf(world.anyMachine()) + sealedBefore / 2;
        archive.keepLocal(budget);
        orders.sellNew(700);
        orders.awaitEviction();
        time.passMs(30_000);
        for (Machine machine : world.machines()) {
            long all = bytesOf(machine);
            long sealed = bytesIn(machine, "segments");
            long lasting = logBytesOf(machine) + sealed + bytesIn(machine, "outlines") + bytesIn(machine, "index");
            // Checkpoints and unsealed history can't be evicted, and a node doesn't count its files' headers.
            Violation.unless(
                    lasting <= budget && (sealed == 0 || all <= budget * 101 / 100),
                    "%s keeps %d bytes of %d",
                    machine,
                    all,
                    budget);
            // The log's spare segments vary from node to node, and may leave one less room than that.
            long room = budget - (all - sealed);
            Violation.unless(
                    sealed > sealedBefore / 8 || room <= sealedBefore / 8,
                    "%s keeps only %d bytes of segments, with room for %d",
                    machine,
                    sealed,
                    room);
            Violation.unless(
                    filesOf(machine, LEDGER, "outlines").anyMatch(name -> !isUnevicted(name)),
                    "%s keeps its whole ledger",
                    machine);
        }
        Runnable mend = store.hangRanges();
        Promotion.expect(client.await("GET", "/v1/checkouts/new-1190", ""), "status", "completed");
        mend.run();
        orders.useAll();
        Violation.unless(new RestoreSteps(world).verify().equals("passed"), "the books don't pass");
    }

    /** Measured on its disk, and not by its own count. */
    private long bytesOf(Machine machine) {
        return logBytesOf(machine) + machine.disk().allocatedBytes("shards");
    }

    private long logBytesOf(Machine machine) {
        return (long) machine.disk().list("log").size() * world.shape().logSegmentBytes();
    }

    private long bytesIn(Machine machine, String folder) {
        return Stream.of(CHECKOUTS, LEDGER)
                .flatMap(shard -> filesOf(machine, shard, folder))
                .mapToLong(machine.disk()::size)
                .sum();
    }

    /** With a peer down, every commit needs its vote. Then it leads, and has an old order only from its last peer. */
    private void emptyNodeVotesFirst() {
        outlineAll();
        Runnable mendStore = store.hangRanges();
        Runnable letCopy = Censor.withholdAnswersWith(world, "SEGMENT");
        Machine empty = world.machine("n0");
        rebuild(empty, ReplicaStatus.State.SHORT);
        Violation.unless(filesOf(empty, CHECKOUTS, "segments").findAny().isEmpty(), "it has old segments");

        world.machine("n1").kill();
        orders.sellNew(5);
        world.machine("n1").start();
        for (int tries = 0; !empty.leads(CHECKOUTS); tries++) {
            Violation.unless(tries < 30, "it never led");
            restartLeaderOtherThan(empty);
        }
        orders.readOrders();

        letCopy.run();
        awaitState(empty, ReplicaStatus.State.CURRENT);
        mendStore.run();
        orders.useAll();
    }

    private void restartLeaderOtherThan(Machine spared) {
        List<Machine> leaders = world.machines().stream()
                .filter(machine -> machine != spared && machine.leads(CHECKOUTS))
                .toList();
        leaders.forEach(Machine::kill);
        time.passUntil(() -> world.machines().stream().anyMatch(machine -> machine.leads(CHECKOUTS)), 10_000);
        leaders.forEach(Machine::start);
        time.passMs(spared.leads(CHECKOUTS) ? 0 : 3000);
    }

    private void oldCopyStaysUntilTheNewOneIsWhole() {
        outlineAll();
        Runnable mendStore = store.hangRanges();
        Runnable letCopy = Censor.withholdAnswersWith(world, "SEGMENT");
        Machine old = world.machine("n0");
        Machine added = world.addMachine();
        added.start();
        time.passMs(3000);
        client.await("PUT", "/v1/cluster/nodes/n0/drain", "");
        awaitState(added, ReplicaStatus.State.SHORT);
        time.passMs(30_000);
        Violation.unless(filesOf(old, CHECKOUTS, "segments").findAny().isPresent(), "the old copy went too early");

        letCopy.run();
        orders.await(() -> filesOf(old, CHECKOUTS, "segments").findAny().isEmpty(), "the old copy to go");
        mendStore.run();
        orders.useAll();
    }

    /** Every node is over its budget, and the second store takes nothing. The first then loses all. */
    private void unstoredSegmentsOutliveRebuilds() {
        orders.sellNew(40);
        store.refuseWrites(name -> name.contains("/spare/"));
        archive.keepNothingLocal();
        time.passMs(60_000);
        store.hangRanges();
        world.machines().forEach(machine -> rebuild(machine, ReplicaStatus.State.CURRENT));
        orders.rest();
        orders.readAll();
    }

    /** One node takes a peer's. With none left, the keys must come from the store. */
    private void allIndexesAreLost() {
        evictAll();
        Runnable mend = store.hangRanges();
        Machine first = world.machine("n0");
        loseIndex(first);
        // Its peers' indexes then go beyond its checkpoint.
        orders.sellNew(200);
        first.start();
        awaitState(first, ReplicaStatus.State.CURRENT);
        mend.run();
        orders.useAll();

        world.machines().forEach(this::loseIndex);
        world.machines().forEach(Machine::start);
        world.machines().forEach(machine -> awaitState(machine, ReplicaStatus.State.CURRENT));
        orders.useAll();
        time.passMs(ROUNDS_MS);
        Violation.unless(
                world.machines().stream().noneMatch(machine -> outlinesHave(machine, orders.anyId())),
                "the outlines keep their keys");
    }

    /** An order's first record is before the node's checkpoint and its refund after it, so the peer's index has the key on both sides. */
    private void indexIsLostAmidRefunds() {
        evictAll();
        for (Machine machine : world.machines()) {
            sellAndRefundLater(machine.name() + "-order-");
            loseIndex(machine);
            orders.sellNew(200);
            machine.start();
            awaitState(machine, ReplicaStatus.State.CURRENT);
        }
        orders.useAll();
    }

    /** A later refund would mostly come after the peer's next checkpoint too, and so be in another run. */
    private void sellAndRefundLater(String prefix) {
        for (int number = 0; number < 60; number++) {
            orders.hold(prefix + number);
            orders.capture(prefix + number);
            if (number > 0) {
                orders.askRefund(prefix + (number - 1));
            }
        }
    }

    private void loseIndex(Machine machine) {
        machine.kill();
        machine.disk().delete("shards/" + CHECKOUTS + "/index");
    }

    private void secondBackupFetchesNothing() {
        evictAll();
        Copier copier = new Copier(world);
        copier.start();
        orders.await(() -> copier.count() > 0, "a backup");
        Copier.Copy copy = copier.copies().getFirst();
        Disk first = copier.write(copy, MemoryDisk.spare(time));
        long before = store.rangesRead();
        copier.write(copy, first);
        Violation.unless(store.rangesRead() == before, "a second backup has fetched evicted history");
    }

    private void outlinesLetEndedHoldsGo() {
        List<String> holds =
                IntStream.range(0, 20).mapToObj(number -> "held-" + number).toList();
        holds.forEach(orders::hold);
        evictAll();
        Machine machine = world.anyMachine();
        Violation.unless(holds.stream().allMatch(id -> outlinesHave(machine, id)), "an open hold has left");
        List<String> outlines = filesOf(machine, CHECKOUTS, "outlines").toList();
        LongSupplier bytes =
                () -> outlines.stream().mapToLong(machine.disk()::size).sum();
        long before = bytes.getAsLong();
        holds.forEach(orders::capture);
        time.passMs(ROUNDS_MS);
        orders.await(() -> bytes.getAsLong() < before - 20L * holds.size(), "the outlines to let the holds go");
    }

    /** Whether the machine's outlines know this checkout's record without a fetch. */
    private boolean outlinesHave(Machine machine, String id) {
        ShardHistory history = requireNonNull(machine.inspect(CHECKOUTS)).history();
        return !Evicted.interrupts(() -> history.find(id));
    }

    private void evictAll() {
        orders.sellNew(40);
        archive.keepNothingLocal();
        orders.awaitEviction();
        time.passMs(30_000);
    }

    /** Its node was down during the move, and may be back with the last copy of a segment. */
    private void oldCopyStaysWhileAnyReplicaIsShort() {
        outlineAll();
        Machine old = world.machine("n0");
        Machine added = world.addMachine();
        added.start();
        time.passMs(3000);
        old.kill();
        client.await("PUT", "/v1/cluster/nodes/n0/drain", "");
        orders.await(
                () -> world.placement().orElseThrow().shards().stream().noneMatch(shard -> shard.involves(old.name())),
                "the moves to end");

        Runnable mendStore = store.hangRanges();
        Runnable letCopy = Censor.withholdAnswersWith(world, "SEGMENT");
        added.wipe();
        added.start();
        awaitState(added, ReplicaStatus.State.SHORT);
        old.start();
        time.passMs(30_000);
        Violation.unless(filesOf(old, CHECKOUTS, "segments").findAny().isPresent(), "the old copy went too early");

        letCopy.run();
        orders.await(() -> filesOf(old, CHECKOUTS, "segments").findAny().isEmpty(), "the old copy to go");
        mendStore.run();
    }

    /** Within a roomy budget the last two log segments' worth of history stay unsealed, so it must be longer than that. */
    private void outlineAll() {
        orders.sellNew(250);
        archive.keepLocal(ROOMY_BUDGET_BYTES);
        time.passMs(ROUNDS_MS);
        for (Machine machine : world.machines()) {
            List<String> outlines = filesOf(machine, CHECKOUTS, "outlines").toList();
            Violation.unless(
                    !outlines.isEmpty() && outlines.stream().allMatch(CacheStories::isUnevicted),
                    "within its budget, %s has the outlines %s",
                    machine,
                    outlines);
        }
    }

    private void rebuild(Machine machine, ReplicaStatus.State until) {
        machine.wipe();
        machine.start();
        awaitState(machine, until);
    }

    private void awaitState(Machine machine, ReplicaStatus.State state) {
        orders.await(
                () -> stateOf(machine, CHECKOUTS) == state
                        && (stateOf(machine, LEDGER) == state
                                || stateOf(machine, LEDGER) == ReplicaStatus.State.CURRENT),
                machine + " to be " + state);
    }

    private static ReplicaStatus.State stateOf(Machine machine, int shard) {
        ReplicaStatus replica = machine.node().view().replicas().get(shard);
        return replica == null ? ReplicaStatus.State.LOADING : replica.state();
    }

    private static boolean isUnevicted(String outline) {
        return outline.endsWith(".unevicted");
    }

    private static Stream<String> filesOf(Machine machine, int shard, String folder) {
        String path = "shards/" + shard + '/' + folder;
        return machine.disk().list(path).stream().map(name -> path + '/' + name);
    }
}

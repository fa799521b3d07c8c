package pay.tessaly.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.store.DamageCounts;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.simulation.PartedBooks.Mistake;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.MemoryStore;
import pay.tessaly.simulation.world.Reply;

/** Replicas that differ are noticed, don't lead, and are replaced only on proof. {@code -Dseeds=N} runs more than the first seed. */
class PartedReplicasTest {
    private static final long RELEASED = PartedBooks.SALES * PartedBooks.AMOUNT;
    private static final long NOTICED_MS = 3000;
    private static final int EARLIER_SALES = 40;

    /** Which replicas are wrong, among hosts that start with the leader. */
    enum Wrong {
        FOLLOWER(3, 2, 3),
        LEADER(3, 0, 1),
        TWO_OF_THREE(3, 0, 2),
        FOUR_OF_FIVE(5, 0, 4);

        private final int replicas;
        private final int from;
        private final int to;

        Wrong(int replicas, int from, int to) {
            this.replicas = replicas;
            this.from = from;
            this.to = to;
        }
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 1));
    }

    static Stream<Arguments> cases() {
        return seeds().boxed()
                .flatMap(seed -> Stream.of(Wrong.values())
                        .flatMap(wrong -> Stream.of(0, 20).map(later -> Arguments.of(seed, wrong, later))));
    }

    @ParameterizedTest
    @MethodSource("cases")
    void runningReplicasThatMissedReleasesAreReplaced(long seed, Wrong which, int laterSales) {
        PartedBooks books = new PartedBooks(seed, FeatureLevel.LATEST, which.replicas, Mistake.MISSES_SALES);
        List<Machine> wrong = part(books, which, laterSales);
        books.time.passMs(NOTICED_MS);

        requireMended(books, wrong);
    }

    @ParameterizedTest
    @MethodSource("cases")
    void noWrongReplicaAnswersAfterAllAreUpgradedAtOnce(long seed, Wrong which, int laterSales) {
        PartedBooks books = new PartedBooks(seed, FeatureLevel.V0_7, which.replicas, Mistake.MISSES_SALES);
        List<Machine> wrong = part(books, which, laterSales);
        books.world.machines().forEach(Machine::upgrade);
        books.restartAll();

        requireMended(books, wrong);
    }

    @ParameterizedTest
    @MethodSource("cases")
    void noWrongReplicaAnswersAfterARollingUpgrade(long seed, Wrong which, int laterSales) {
        PartedBooks books = new PartedBooks(seed, FeatureLevel.V0_7, which.replicas, Mistake.MISSES_SALES);
        List<Machine> wrong = part(books, which, laterSales);
        for (Machine machine : books.world.machines()) {
            books.time.passMs(5000);
            machine.upgrade();
            machine.kill();
            machine.start();
        }

        requireMended(books, wrong);
    }

    /** It stops as soon as it has erred, and comes back so far behind that no tally has a stretch in common with its own. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aWrongReplicaThatIsBehindIsReplacedAndNotAddedTo(long seed) {
        PartedBooks books = new PartedBooks(seed, FeatureLevel.LATEST, 3, Mistake.MISSES_SALES);
        Machine behind = books.ledgerHosts().getLast();
        books.whileWrong(List.of(behind), books::releaseAll);
        books.sellAndRelease("bob");
        books.time.passMs(300);
        behind.kill();
        for (int sale = 0; sale < 100; sale++) {
            books.sellAndRelease("bob");
        }
        behind.start();
        books.time.passMs(NOTICED_MS);

        requireMended(books, List.of(behind));
    }

    @Test
    void aRightReplicaThatCannotLoadStillKeepsTheWrongOnesFromLeading() {
        PartedBooks books = new PartedBooks(1, FeatureLevel.V0_7, 3, Mistake.MISSES_SALES);
        part(books, Wrong.TWO_OF_THREE, 100);
        books.unloadable = books.ledgerHosts().getLast();
        books.world.machines().forEach(Machine::upgrade);
        books.restartAll();
        books.time.passMs(30_000);

        requireHalted(books, ShardKinds.LEDGER, "/v1/accounts/seller:ann:payable?currency=USD");
        assertThat(books.thatSetAside()).isEmpty();
    }

    @Test
    void aWrongLeadersArchiveIsNotTakenForDamage() {
        PartedBooks books = new PartedBooks(1, FeatureLevel.V0_7, 3, Mistake.MISSES_SALES);
        Enabling.atOnce(books.world);
        part(books, Wrong.LEADER, 100);
        books.world.machines().forEach(Machine::upgrade);
        books.restartAll();
        books.time.passMs(15_000);

        assertThat(books.world.machines())
                .allMatch(machine -> machine.node().damage().found(DamageCounts.Part.HISTORY) == 0);
        assertThat(books.world.client().get(Enabling.PATH).toString()).contains("is from a replica that differed");

        String elsewhere = "{\"url\": \"%s\", \"replace\": true}".formatted(MemoryStore.OTHER_URL);
        Reply replaced = books.world.client().await("PUT", Enabling.PATH, elsewhere);
        assertThat(replaced.isSuccess()).as("%s", replaced).isTrue();
        assertThat(books.payable()).isEqualTo(RELEASED);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void verifyFailsForAHistoryThatIsAPrefix(long seed) {
        PartedBooks books = new PartedBooks(seed, FeatureLevel.V0_7, 3, Mistake.MISSES_SALES);
        assertThat(books.verify("before").text("status")).isEqualTo("passed");
        Machine wrong = part(books, Wrong.FOLLOWER, 0).getFirst();

        Reply result = books.verify("after");

        assertThat(result.text("status")).isEqualTo("failed");
        assertThat(result.body().toString()).contains("the replica on " + wrong + " lacks the records from byte");
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void withoutProofTheShardHaltsUntilTheOperatorChooses(long seed) {
        PartedBooks books = new PartedBooks(seed, FeatureLevel.LATEST, 3, Mistake.FLIPS_A_CHECKOUTS_BIT);
        Machine odd = flipABit(books);
        requireHalted(books);

        odd.kill();
        books.time.passMs(30_000);
        requireHalted(books);
        books.restartAll();
        odd.kill();
        books.time.passMs(30_000);
        requireHalted(books);

        remove(odd.disk(), "shards/" + books.shard(ShardKinds.CHECKOUT).id());
        odd.start();
        requireRightCheckout(books);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aReplayOfTheLogSettlesAPassingFault(long seed) {
        PartedBooks books = new PartedBooks(seed, FeatureLevel.LATEST, 3, Mistake.FLIPS_IT_ONCE);

        Machine odd = flipABit(books);

        requireRightCheckout(books);
        String kept = odd.disk().list("set-aside").getFirst();
        assertThat(odd.disk().read("set-aside/" + kept)).asString(ISO_8859_1).contains("cob");
    }

    @Test
    @ExpectedToFail(value = "every-replica-has-the-wrong-state", withExceptions = AssertionError.class)
    void verifyFailsIfTheOnlyRightReplicaWasRebuiltBeforeTheUpgrade() {
        PartedBooks books = new PartedBooks(1, FeatureLevel.V0_7, 3, Mistake.MISSES_SALES);
        books.whileWrong(books.ledgerHosts().subList(1, 3), books::releaseAll);
        books.time.passMs(NOTICED_MS);
        books.ledgerHosts().getFirst().wipe();
        for (int sale = 0; sale < 100; sale++) {
            books.sell("bob", false);
        }
        books.restartAll();
        books.time.passMs(30_000);
        books.world.machines().forEach(Machine::upgrade);
        books.restartAll();
        books.time.passMs(NOTICED_MS);

        assertThat(books.verify("v").text("status")).isEqualTo(books.payable() == RELEASED ? "passed" : "failed");
    }

    private static void remove(MemoryDisk disk, String name) {
        disk.list(name).forEach(child -> remove(disk, name + '/' + child));
        disk.lose(name);
    }

    private static Machine flipABit(PartedBooks books) {
        Machine odd = books.world.anyMachine();
        // Sums are compared only from the first whole grain after a start.
        for (int sale = 0; sale < EARLIER_SALES; sale++) {
            books.sell("cy", false);
        }
        books.whileWrong(List.of(odd), () -> books.sell("bob", false));
        books.time.passMs(NOTICED_MS);
        return odd;
    }

    private static void requireRightCheckout(PartedBooks books) {
        books.awaitWhole();
        for (Machine stopped : books.world.machines()) {
            stopped.kill();
            assertThat(books.world
                            .client()
                            .get("/v1/checkouts/c" + (PartedBooks.SALES + EARLIER_SALES))
                            .toString())
                    .contains("bob");
            stopped.start();
            books.awaitWhole();
        }
    }

    private static List<Machine> part(PartedBooks books, Wrong which, int laterSales) {
        List<Machine> wrong = books.ledgerHosts().subList(which.from, which.to);
        books.whileWrong(wrong, books::releaseAll);
        for (int sale = 0; sale < laterSales; sale++) {
            books.sellAndRelease("bob");
        }
        books.time.passMs(1000);
        return wrong;
    }

    private static void requireMended(PartedBooks books, List<Machine> wrong) {
        for (int read = 0; read < 100; read++) {
            assertThat(books.payable()).isEqualTo(RELEASED);
            books.time.passMs(100);
        }
        books.awaitWhole();
        assertThat(books.thatSetAside()).containsExactlyInAnyOrderElementsOf(wrong);
        Reply result = books.verify("v");
        assertThat(result.text("status")).as("%s", result).isEqualTo("passed");
    }

    private static void requireHalted(PartedBooks books) {
        requireHalted(books, ShardKinds.CHECKOUT, "/v1/checkouts/c0");
    }

    private static void requireHalted(PartedBooks books, String kind, String read) {
        int shard = books.shard(kind).id();
        List<Reply> replies = new ArrayList<>();
        List<Machine> running =
                books.world.machines().stream().filter(Machine::isUp).toList();
        running.forEach(machine -> books.world.client().call(machine, "GET", read, "", replies::add));
        books.time.passMs(6000);
        assertThat(replies).hasSameSizeAs(running).allMatch(reply -> reply.status() == 503);
        assertThat(running)
                .allMatch(machine -> machine.node().view().replicas().get(shard).state() == ReplicaStatus.State.HALTED);
    }
}

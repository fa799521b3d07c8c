package pay.tessaly.simulation.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.cluster.replica.Inspection;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

/** Every disk is slow, and on every shard one round follows the other. */
class SlowCommitsTest {
    private static final String SALE = "/v1/checkouts/sale";
    private static final int CHECKOUT_SHARD = 1;
    private static final int HOLDS = 10;
    private static final int LEGS = 50;

    private static final int SEEDS = 31;
    private static final int LEAST_LEASED_TENTHS = 400;

    private Timeline time;
    private World world;

    SlowCommitsTest() {
        startOver(1);
    }

    private void startOver(long seed) {
        time = new Timeline(seed, null);
        world = new World(time, new Shape(3, 0, 1, 1, 2, 1 << 20, 86_400_000, 0));
    }

    private <T> List<T> withEachSeed(Supplier<T> run) {
        List<T> results = new ArrayList<>();
        for (int seed = 1; seed <= SEEDS; seed++) {
            startOver(seed);
            results.add(run.get());
        }
        return results;
    }

    /** For 98 s. Neither a canceled leg nor an uncovered payout needs the gateway, so admission doesn't end them. */
    private void writeSteadily(long syncMs) {
        world.found();
        world.gateway().setWeather(Weather.parse("{\"async\": 0}"));
        for (int hold = 0; hold < HOLDS; hold++) {
            world.client()
                    .await(
                            "PUT",
                            "/v1/checkouts/h" + hold + "?wait=9&until=authorized",
                            Shop.order(0, LEGS, "\"capture\": \"manual\","));
        }
        world.machines().forEach(machine -> machine.delayLogWrites(syncMs));
        for (int step = 0; step < HOLDS * (LEGS - 1); step++) {
            String leg = "/v1/checkouts/h" + step % HOLDS + "/legs/s" + step / HOLDS;
            String seller = "/v1/sellers/p" + step;
            time.afterMs(200L * step, () -> world.client().call("POST", leg + "/cancel", "", _ -> {}));
            for (String letter : List.of("a", "b", "c")) {
                time.afterMs(
                        200L * step,
                        () -> world.client()
                                .call(
                                        "PUT",
                                        seller + letter + "/payouts/p",
                                        "{\"currency\": \"USD\", \"amount\": 1}",
                                        _ -> {}));
            }
        }
        time.passMs(10_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {550, 600})
    void theLeaderStillCallsTheGateway(long syncMs) {
        assertThat(leasedTenthsAroundASale(syncMs)).isGreaterThan(LEAST_LEASED_TENTHS);
    }

    @Test
    void withTheSlowestDisksEverySaleCompletesAndTheLeaseNearlyAlwaysHolds() {
        assertThat(withEachSeed(() -> leasedTenthsAroundASale(1200))).allMatch(tenths -> tenths > LEAST_LEASED_TENTHS);
    }

    /** Of 50 s. The sale must be accepted and complete. */
    private int leasedTenthsAroundASale(long syncMs) {
        writeSteadily(syncMs);
        assertThat(world.client().await("PUT", SALE, Shop.order(0, 1, "")).isSuccess())
                .isTrue();
        int leasedTenths = 0;
        for (int tenth = 0; tenth < 500; tenth++) {
            time.passMs(100);
            leasedTenths += world.machines().stream()
                            .map(machine -> machine.inspect(CHECKOUT_SHARD))
                            .anyMatch(replica -> replica != null && replica.leased())
                    ? 1
                    : 0;
        }

        assertThat(world.client().get(SALE).path("status").asString()).isEqualTo("completed");
        return leasedTenths;
    }

    @ParameterizedTest
    @ValueSource(longs = {400, 600, 1200})
    void aLeaderThatIsCutOffLosesItsLeaseBeforeAnotherLeads(long syncMs) {
        writeSteadily(syncMs);
        Machine old = world.machines().stream()
                .filter(machine -> machine.leads(CHECKOUT_SHARD))
                .findAny()
                .orElseThrow();
        List<Machine> others =
                world.machines().stream().filter(machine -> machine != old).toList();
        world.wires().add(new Wires.Trouble(Set.of(old), Set.copyOf(others), 1, 0, false));
        time.passMs(600);

        assertThat(old.inspect(CHECKOUT_SHARD))
                .extracting(Inspection::leasedForNewWork)
                .isEqualTo(false);
        assertThat(others).noneMatch(machine -> machine.leads(CHECKOUT_SHARD));
    }

    @Test
    void aBackupBeginsWithinAFewTriesAtASecondForEachSync() {
        assertThat(backupBegins(1000)).isTrue();
    }

    @Test
    void aBackupAlwaysBeginsWithinAFewTries() {
        assertThat(withEachSeed(() -> backupBegins(800))).containsOnly(true);
    }

    private boolean backupBegins(long syncMs) {
        writeSteadily(syncMs);
        List<Reply> tries = new ArrayList<>();
        for (int count = 1; count <= 3; count++) {
            int wanted = count;
            world.client().call("POST", "/v1/backup", "", tries::add);
            time.passUntil(() -> tries.size() == wanted, 15_000);
        }

        return tries.stream().anyMatch(Reply::isSuccess);
    }
}

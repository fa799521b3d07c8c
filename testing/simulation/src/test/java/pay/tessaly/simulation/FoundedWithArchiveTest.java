package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** After {@code init --archive}, nothing is confirmed that a restore would lack. */
class FoundedWithArchiveTest {
    private static final String ORDER = """
    {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "a", "amount": 1}]}""";

    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, Shape.small(time).withNodes(3, 0));

    @BeforeEach
    void found() {
        IntStream.range(0, 3).forEach(_ -> world.addMachine());
        world.machines().forEach(Machine::start);
        time.passMs(50);
        assertThat(world.client()
                        .await("POST", "/v1/cluster/init", "{\"nodes\": 3, \"await_archive\": true}")
                        .isSuccess())
                .isTrue();
        assertThat(time.passUntil(world::isReady, 20_000)).isTrue();
        world.endFaultyTime();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itTakesWorkOnlyOnceTheArchiveProtectsIt(boolean waits) {
        assertRefusesWork();
        Runnable mend = world.store().refuseWrites(name -> name.contains("/base/"));
        assertThat(once("PUT", Enabling.PATH, Enabling.waiting(waits)).isSuccess())
                .isTrue();
        time.passMs(10_000);
        assertRefusesWork();

        mend.run();
        time.passMs(10_000);
        assertTakesWork();
    }

    @Test
    void orIsGivenUp() {
        assertThat(once("DELETE", Enabling.PATH, "").isSuccess()).isTrue();
        time.passMs(1000);

        assertTakesWork();
    }

    @Test
    void itsSuccessorWaitsForNothing() {
        once("PUT", Enabling.PATH, Enabling.waiting(true));
        time.passUntil(() -> placement().settings().getOrDefault("archive", "").contains(" CLOSED "), 10_000);
        String last = Names.digits(placement().version());
        world.store().refuseWrites(name -> name.contains("/placement/") && !name.endsWith(last));
        time.passMs(3000);
        world.machines().forEach(Machine::destroy);
        world.store().refuseWrites(_ -> false);
        new ArchiveOperator(world).loseAllAndRestore();

        assertThat(placement().settings()).containsKey("archive-awaited");
        assertThat(world.client().await("PUT", "/v1/checkouts/c", ORDER).isSuccess())
                .isTrue();
    }

    private Placement placement() {
        return world.placement().orElseThrow();
    }

    private void assertRefusesWork() {
        assertThat(List.of(
                        once("PUT", "/v1/checkouts/c", ORDER),
                        once("POST", "/v1/keys", "{\"name\": \"k\", \"scope\": \"read-only\"}")))
                .allMatch(reply -> reply.status() == 503 && reply.text("detail").contains("archive"));
    }

    private void assertTakesWork() {
        assertThat(once("PUT", "/v1/checkouts/c", ORDER)).matches(Reply::isSuccess);
    }

    private Reply once(String method, String path, String body) {
        List<Reply> replies = new ArrayList<>();
        world.client().call(method, path, body, replies::add);
        time.passUntil(() -> !replies.isEmpty(), 60_000);
        return replies.getFirst();
    }
}

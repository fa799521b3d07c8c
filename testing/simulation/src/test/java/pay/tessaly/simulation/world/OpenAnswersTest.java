package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.store.Enabling;

/** Answers that are known to fall short. */
class OpenAnswersTest {
    private static final String ORDER = ApiWorld.order("c", 9, "'payment_method':'t'");

    @Test
    @ExpectedToFail(value = "card-number-is-stored", withExceptions = AssertionError.class)
    void aCardThatIsAlsoABarcodeIsRefused() {
        String order = ApiWorld.order("c", 9, "'payment_method':'t','metadata':{'note':'4222222222008'}");

        assertThat(new ApiWorld().call(order).status()).isEqualTo(422);
    }

    @Test
    void theRepeatOfASavedOrderGetsThroughAnOverload() {
        ApiWorld api = new ApiWorld();
        api.takes(ORDER);

        assertThat(answersInOverload(api, "n0", ORDER)).isSubsetOf(200, 202);
    }

    @Test
    void theRepeatOfAnOrderThatItsLeaderRefusedIsNeverShownAsSaved() {
        ApiWorld api = new ApiWorld();
        api.takes("POST /v1/intake/checkouts/pause");

        assertThat(answersInOverload(api, "n0", ORDER)).containsOnly(429, 503);
    }

    @Test
    void anotherOrderUnderASavedIdIsNeverShownAsSavedInAnOverload() {
        ApiWorld api = new ApiWorld();
        api.takes(ORDER);

        assertThat(answersInOverload(api, "n0", ApiWorld.order("c", 8, "'payment_method':'t'")))
                .containsOnly(409, 429);
    }

    @Test
    @ExpectedToFail(value = "repeat-gets-429", withExceptions = AssertionError.class)
    void aRepeatGetsThroughAnOverloadAtAnotherNodeToo() {
        ApiWorld api = new ApiWorld();
        api.takes(ORDER);
        api.world.machines().forEach(machine -> machine.delayLogWrites(300));
        for (int i = 0; i < 5000; i++) {
            api.send(Client.ADMIN_KEY, api.world.machine("n1"), ApiWorld.order("o" + i, 9, "'payment_method':'t'"));
        }

        assertThat(api.call(api.world.machine("n1"), ORDER).status()).isNotEqualTo(429);
    }

    private static List<Integer> answersInOverload(ApiWorld api, String node, String call) {
        api.world.machines().forEach(machine -> machine.delayLogWrites(300));
        List<List<Reply>> repeats = IntStream.range(0, 20_000)
                .mapToObj(_ -> api.send(Client.ADMIN_KEY, api.world.machine(node), call))
                .toList();
        return repeats.stream().map(each -> api.await(each).status()).distinct().toList();
    }

    @Test
    void aTrailingArchivesStandbyConfirmsNothingThatAnotherTakeOverDrops() {
        ApiWorld api = new ApiWorld();
        Client client = api.world.client();
        Enabling.atOnce(api.world);
        client.await("PUT", Enabling.PATH, Enabling.waiting(false));
        api.time.passMs(15_000);
        standBy(api.world);
        boolean wasConfirmed = api.call(api.world.machines().getLast(), "PUT /v1/payout-holds/h {'reason':'fraud'}")
                .isSuccess();
        api.time.passMs(5000);
        standBy(api.world);

        assertThat(client.await("GET", "/v1/payout-holds/h", "").isSuccess()).isEqualTo(wasConfirmed);
    }

    private static void standBy(World world) {
        world.machines().forEach(Machine::destroy);
        ArchiveOperator operator = new ArchiveOperator(world);
        operator.start(operator.takeOver(() -> {}), 3);
    }
}

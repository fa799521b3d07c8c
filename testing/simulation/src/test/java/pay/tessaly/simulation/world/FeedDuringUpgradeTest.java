package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.FeatureLevel;

/** The shards reach a level, and its new types of event, before some nodes hear of it. */
class FeedDuringUpgradeTest {
    private final ApiWorld api = new ApiWorld(3, FeatureLevel.V0_6);
    private int holds;

    private final class Follower {
        final Set<String> got = new HashSet<>();
        private String after = "";

        void follow(Machine machine) {
            api.world
                    .client()
                    .callWithKey(Client.ADMIN_KEY, machine, "GET", "/v1/events?limit=1000" + after, "", page -> {
                        if (page.isSuccess()) {
                            page.body()
                                    .path("events")
                                    .forEach(event -> got.add(event.path("id").asString()));
                            after = "&after=" + page.text("next");
                        }
                        api.time.afterMs(5, () -> follow(machine));
                    });
        }
    }

    private Follower followerAt(Machine machine) {
        Follower follower = new Follower();
        follower.follow(machine);
        return follower;
    }

    @Test
    void everyReaderGetsEveryEvent() {
        api.world.wires().setDistance((from, to) -> from == to ? 0 : 30);
        List<Follower> followers =
                api.world.machines().stream().map(this::followerAt).toList();
        long endMs = api.time.nowMs() + 12_000;
        api.time.repeat(
                20,
                () -> api.time.nowMs() < endMs,
                () -> api.send(
                        Client.ADMIN_KEY,
                        api.time.any(api.world.machines()),
                        "PUT /v1/sellers/s-%d/payout-holds/h {'reason':'papers'}".formatted(holds++)));

        api.upgrade();
        Follower later = followerAt(api.world.machine("n0"));
        api.time.passMs(3000);

        assertThat(later.got).hasSizeGreaterThan(100);
        assertThat(followers).allSatisfy(each -> assertThat(each.got).hasSameSizeAs(later.got));
    }
}

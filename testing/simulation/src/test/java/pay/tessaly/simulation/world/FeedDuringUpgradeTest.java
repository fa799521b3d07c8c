package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.simulation.fault.Upgrade;
import pay.tessaly.simulation.split.Censor;

/** The shards reach a level, and its new types of event, before some nodes hear of it. */
class FeedDuringUpgradeTest {
    private final ApiWorld api = new ApiWorld(3, FeatureLevel.V0_6);
    private final List<Follower> followers = new ArrayList<>();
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

    /** For a second from the moment at which the level rises, it hears no gossip and nothing from the directory. Each node gets a reader then. */
    private void keepTheNewsFromOneNode() {
        if (api.world.placement().orElseThrow().featureLevel() == FeatureLevel.V0_6) {
            api.time.afterMs(1, this::keepTheNewsFromOneNode);
            return;
        }
        Machine behind = api.world.machines().stream()
                .filter(each -> each.node().view().newest().featureLevel() == FeatureLevel.V0_6)
                .findFirst()
                .orElseThrow();
        api.world.machines().forEach(each -> followers.add(followerAt(each)));
        long untilMs = api.time.nowMs() + 1000;
        api.world
                .wires()
                .censorWith((from, to, packet) -> Censor.without(
                        packet,
                        message -> api.time.nowMs() < untilMs
                                && (from == behind || to == behind)
                                && message.type() != Message.Type.ANSWER
                                && (message.type() == Message.Type.GOSSIP || message.target() == Shard.DIRECTORY_ID)));
    }

    @Test
    void everyReaderGetsEveryEvent() {
        api.world.wires().setDistance((from, to) -> from == to ? 0 : 30);
        long endMs = api.time.nowMs() + 15_000;
        api.time.repeat(
                20,
                () -> api.time.nowMs() < endMs,
                () -> api.send(
                        Client.ADMIN_KEY,
                        api.time.any(api.world.machines()),
                        "PUT /v1/sellers/s-%d/payout-holds/h {'reason':'papers'}".formatted(holds++)));

        keepTheNewsFromOneNode();
        Upgrade.inTurns(api.world, () -> api.time.passMs(3000));
        api.time.passMs(20_000);
        Follower later = followerAt(api.world.machine("n0"));
        api.time.passMs(3000);

        assertThat(later.got).hasSizeGreaterThan(100);
        assertThat(followers).hasSize(3).allSatisfy(each -> assertThat(each.got).hasSameSizeAs(later.got));
    }
}

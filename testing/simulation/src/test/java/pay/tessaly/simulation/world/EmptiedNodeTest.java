package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Member;

/** A removed node's folder is emptied, and it is back before the directory has missed it. */
class EmptiedNodeTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itJoins(boolean restartsMeanwhile) {
        ApiWorld api = new ApiWorld(4, FeatureLevel.LATEST);
        Machine leaver = api.world.machine("n3");
        api.takes("DELETE /v1/cluster/nodes/n3");
        assertThat(api.time.passUntil(
                        () -> api.world.placement().orElseThrow().shards().stream()
                                .noneMatch(shard -> shard.involves("n3")),
                        120_000))
                .isTrue();

        leaver.wipe();
        leaver.start();
        if (restartsMeanwhile) {
            api.time.passMs(1500);
            leaver.kill();
            leaver.start();
        }
        api.time.passMs(15_000);

        assertThat(api.world.placement().orElseThrow().member("n3"))
                .extracting(Member::state)
                .isEqualTo(Member.State.ACTIVE);
        assertThat(leaver.node().whyNotReady()).isEmpty();
    }
}

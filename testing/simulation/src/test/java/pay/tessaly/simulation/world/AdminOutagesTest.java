package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.backoffice.audit.SettingActs;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.simulation.split.Censor;

/** Five nodes with three replicas, so that two of them can take the directory or the first ledger shard along. */
class AdminOutagesTest {
    private final ApiWorld api = new ApiWorld(5, FeatureLevel.LATEST);
    private final Placement placement = api.world.placement().orElseThrow();
    private final Shard directory = placement.shard(Shard.DIRECTORY_ID);
    private final Shard home = placement.shard(SettingActs.homeShard(placement));

    private Machine[] mostOf(Shard shard, Shard spared) {
        return shard.assignments().stream()
                .map(Shard.ReplicaAssignment::node)
                .sorted(Comparator.comparing(node -> spared.replicaIdOf(node) != Shard.NO_REPLICA_ID))
                .limit(2)
                .map(api.world::machine)
                .toArray(Machine[]::new);
    }

    private Machine noneOf(Machine... some) {
        return api.world.machines().stream()
                .filter(each -> !List.of(some).contains(each))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void actsOfALedgersOutageKeepTheirOrderAndTime() {
        Machine[] down = mostOf(home, directory);
        Machine up = noneOf(down);
        List.of(down).forEach(Machine::kill);
        api.time.passMs(5000);
        List<String> done = new ArrayList<>();
        for (int round = 0; round < 5; round++) {
            api.takes(up, "POST /v1/intake/payouts/pause");
            api.takes(up, "POST /v1/intake/payouts/resume");
            done.addAll(List.of("intake.paused", "intake.resumed"));
        }
        api.takes(up, "POST /v1/cluster/nodes/" + down[0].name() + "/start-without");
        String end =
                api.takes(up, "POST /v1/keys {'name':'last','scope':'metrics'}").text("created_at");
        done.addAll(List.of("node.left_out", "key.created"));
        api.time.passMs(15_000);
        List.of(down).forEach(Machine::start);
        api.time.passMs(20_000);

        assertThat(api.takes(up, "GET /v1/audit?to=" + Instant.parse(end).plusSeconds(1))
                        .body()
                        .findValuesAsString("type"))
                .isEqualTo(done);
    }

    @Test
    void soDoesOneWhoseNodeStopsWhileTheDirectoryIsDownToo() {
        Machine up = api.world.machines().getFirst();
        Machine dead = api.world.machines().getLast();
        api.world.machines().stream().filter(each -> each != up).forEach(Machine::kill);
        api.time.passMs(5000);
        int status = api.call(up, "POST /v1/cluster/nodes/" + dead.name() + "/start-without")
                .status();

        up.kill();
        api.world.machines().forEach(Machine::start);
        api.time.passMs(20_000);

        assertThat(api.takes(up, "GET /v1/audit").body().findValuesAsString("type"))
                .isEqualTo(status == 200 ? List.of("node.left_out") : List.of());
    }

    @Test
    void aPauseHoldsAtAShardThatIsCutOffWithMostOfItsReplicas() {
        Machine[] apart = mostOf(placement.owner(ShardKinds.CHECKOUT, "c"), directory);
        var _ = api.cutOff(apart);
        api.time.passUntil(
                () -> api.world.machines().stream()
                        .anyMatch(each -> each.leads(Shard.DIRECTORY_ID)
                                && !List.of(apart).contains(each)),
                5000);
        assertThat(api.world
                        .client()
                        .await(() -> noneOf(apart), "POST", "/v1/intake/checkouts/pause", "")
                        .status())
                .isEqualTo(200);

        for (int tries = 0; tries < 10; tries++) {
            assertThat(api.call(apart[0], ApiWorld.order("c", 9, "'payment_method':'t'"))
                            .status())
                    .isEqualTo(503);
            api.time.passMs(500);
        }
    }

    private int statusOnTheLargerSide(String scope, String call) {
        String key =
                api.takes("POST /v1/keys {'name':'k','scope':'" + scope + "'}").text("key");
        api.time.passMs(2000);
        Machine[] smaller = mostOf(directory, home);
        var _ = api.cutOff(smaller);
        api.time.passMs(5000);
        assertThat(api.call(smaller[0], "DELETE /v1/keys/k").text("detail")).contains("the change is saved");
        return api.call(key, noneOf(smaller), call).status();
    }

    @ParameterizedTest
    @ValueSource(strings = {"admin", "finance", "support", "read-only"})
    void aKeyThatTheSmallerSideRevokesStopsOnTheLarger(String scope) {
        assertThat(statusOnTheLargerSide(scope, "GET /v1/search/checkouts")).isEqualTo(503);
    }

    @ParameterizedTest
    @ValueSource(strings = {"admin", "support"})
    void andMakesNoRefundThere(String scope) {
        assertThat(statusOnTheLargerSide(scope, "PUT /v1/checkouts/c/refunds/r {}"))
                .isEqualTo(503);
    }

    @Test
    void aPauseOnTheSmallerSideIsNotConfirmed() {
        Machine[] smaller = mostOf(directory, home);
        var _ = api.cutOff(smaller);
        api.time.passMs(5000);

        assertThat(api.call(smaller[0], "POST /v1/intake/checkouts/pause").text("detail"))
                .contains("it may not hold yet at", noneOf(smaller).name());
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 12})
    void payoutsGoOnWhileTheDirectoryHasItsNodesButNoLeader(int nodes) {
        ApiWorld cluster = new ApiWorld(nodes, FeatureLevel.LATEST);
        String key =
                cluster.takes("POST /v1/keys {'name':'k','scope':'finance'}").text("key");
        cluster.takes(ApiWorld.order("c", 900, "'payment_method':'t'"));
        cluster.world
                .wires()
                .censorWith((_, _, packet) -> Censor.without(
                        packet,
                        message -> message.type() == Message.Type.PEER && message.target() == Shard.DIRECTORY_ID));
        cluster.time.passMs(15_000);

        assertThat(cluster.call("POST /v1/intake/refunds/pause").isSuccess()).isFalse();
        for (Machine each : cluster.world.machines()) {
            assertThat(cluster.call(
                                    key,
                                    each,
                                    "PUT /v1/sellers/s/payouts/" + each + "?wait=5 {'currency':'USD','amount':1}")
                            .text("status"))
                    .isEqualTo("paid");
        }
    }

    @Test
    void soDoesOneForCheckouts() {
        assertThat(statusOnTheLargerSide("checkout", "GET /v1/node/checkouts")).isEqualTo(503);
    }

    @Test
    void norIsACallbackJudgedThereByASecretThatMayBeRetired() {
        assertThat(statusOnTheLargerSide("checkout", "POST /v1/gateway/events {}"))
                .isEqualTo(503);
    }
}

package pay.tessaly.cluster.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.directory.Founding;
import pay.tessaly.cluster.placement.ClusterLevel;
import pay.tessaly.cluster.placement.FaultTolerance;
import pay.tessaly.cluster.placement.LeaderZones;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Succession;

class PlannerTest {
    private static List<Member> nodes(int from, int to, int zones) {
        return IntStream.range(from, to)
                .mapToObj(node -> Model.node(node, "z" + node % zones, 4, "a", "b"))
                .toList();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 7, 12, 24, 100, 1000})
    void aNewClusterIsEvenAndNeedsNoMove(int size) {
        Model model = new Model(nodes(0, size, size < 12 ? 1 : size < 100 ? 3 : 10), 2 * size, Math.max(48, size));

        assertThat(Planner.plan(model.placement, model)).isEqualTo(model.placement.shards());
        assertThat(model.replicas("a").values()).hasSize(size).containsOnly(6L);
        assertThat(model.leaders("a").values()).hasSize(size).containsOnly(2L);
    }

    @Test
    void aNodeThatLeadsAScarceShardLeadsLittleElse() {
        List<Member> nodes = IntStream.range(0, 201)
                .mapToObj(node -> Model.node(node, "", 1, "a", "b"))
                .toList();
        Model model = new Model(nodes, 402, 48);
        assertThat(Planner.plan(model.placement, model)).isEqualTo(model.placement.shards());

        Map<String, Long> light = model.leaders("a");
        assertThat(model.leaders("b").keySet()).hasSize(48).allMatch(node -> light.getOrDefault(node, 0L) <= 1);
        assertThat(light.values()).allMatch(count -> count <= 3);
    }

    @Test
    void growingMovesOnlyTheNewNodesShare() {
        Model model = new Model(nodes(0, 3, 1), 12, 12);
        nodes(3, 6, 1).forEach(model::put);
        model.settle();

        assertThat(model.replicas("a").values()).hasSize(6).containsOnly(6L);
        assertThat(model.leaders("a").values()).hasSize(6).containsOnly(2L);
        assertThat(model.leaders("b").values()).hasSize(6).containsOnly(2L);
        assertThat(model.switches).isEqualTo(36);
    }

    @Test
    void afterGrowingEveryReactorLeads() {
        Model model = new Model(nodes(0, 3, 1), 24, 12);
        nodes(3, 6, 1).forEach(model::put);
        model.settle();

        assertThat(model.leadersByReactor("a").values()).hasSize(24).containsOnly(1L);
    }

    @Test
    void sharesFollowCores() {
        Model model = new Model(nodes(0, 6, 1), 32, 1);
        model.put(Model.node(6, "z0", 8, "a"));
        model.settle();

        assertThat(model.replicas("a")).containsEntry("n6", 24L).containsEntry("n0", 12L);
        assertThat(model.leaders("a")).containsEntry("n6", 8L).containsEntry("n0", 4L);
        assertThat(model.replicas("b")).doesNotContainKey("n6");
    }

    @Test
    void aThirdZoneGetsAReplicaOfEveryShard() {
        Model model = new Model(nodes(0, 6, 2), 12, 12);
        model.put(Model.node(6, "new", 4, "a", "b"));
        model.settle();

        assertThat(model.placement.shards()).allMatch(shard -> model.zones(shard) == 3);
    }

    @Test
    void drainingTakesTheDirectoryToo() {
        Model model = new Model(nodes(0, 6, 3), 12, 12);
        nodes(0, 3, 3).forEach(node -> model.put(node.with(Member.State.DRAINING)));
        model.settle();

        assertThat(model.placement.shards())
                .noneMatch(shard -> shard.involves("n0") || shard.involves("n1") || shard.involves("n2"));
    }

    @ParameterizedTest
    @CsvSource({"3,6,1,1,0", "3,6,2,1,0", "3,6,3,1,1", "5,6,2,2,0", "5,6,3,2,1", "5,8,4,2,1", "5,10,5,2,2"})
    void replicasAreSpreadToSurviveAsManyZonesAsCanBe(int replicas, int size, int zones, int nodesLost, int zonesLost) {
        Model model = new Model(nodes(0, size, zones), new Founding.Replicas(replicas, 0), 12, 12);
        model.settle();

        assertThat(model.placement.shard(Shard.DIRECTORY_ID).replicas()).isEqualTo(5);
        assertThat(FaultTolerance.of(model.placement)).isEqualTo(new FaultTolerance(nodesLost, zonesLost));
    }

    @ParameterizedTest
    @CsvSource({"4,0,0,3,3", "5,0,0,5,5", "5,0,3,3,3", "4,2,0,3,5"})
    void fiveReplicasAreChosenWhereTheyFit(int withBothRoles, int withOne, int asked, int replicas, int directory) {
        List<Member> members = new ArrayList<>(nodes(0, withBothRoles, 1));
        IntStream.range(0, withOne).forEach(each -> members.add(Model.node(10 + each, "z0", 4, "a")));
        Model model = new Model(members, new Founding.Replicas(0, asked), 1, 1);

        assertThat(model.placement.shards().stream().map(Shard::replicas))
                .containsExactly(directory, replicas, replicas);
    }

    @Test
    void twoDeadNodesOfFiveReplicasAreBothReplaced() {
        Model model = new Model(nodes(0, 7, 1), new Founding.Replicas(5, 5), 14, 14);
        List.of("n1", "n2").forEach(node -> model.presence.put(node, Health.Presence.DEAD));
        model.settle();

        assertThat(model.placement.shards()).noneMatch(shard -> shard.involves("n1") || shard.involves("n2"));
    }

    @Test
    void aSilentNodeIsWaitedForAndADeadOneIsReplaced() {
        Model model = new Model(nodes(0, 5, 1), 10, 10);
        model.presence.put("n1", Health.Presence.SILENT);
        model.settle();
        assertThat(model.switches).isZero();

        model.presence.put("n1", Health.Presence.DEAD);
        model.settle();
        assertThat(model.placement.shards()).noneMatch(shard -> shard.involves("n1"));
    }

    @ParameterizedTest
    @CsvSource({"3,1,6", "6,1,12", "6,3,12", "6,3,24", "12,3,24", "9,3,36"})
    void aDeadNodesShardsAreDealtEvenlyToItsPeers(int size, int zones, int shardsOfEach) {
        Model model = new Model(nodes(0, size, zones), shardsOfEach, shardsOfEach);
        Placement placement = model.placement.at(ClusterLevel.at(FeatureLevel.V0_8));

        for (String kind : List.of("a", "b")) {
            Map<List<String>, Long> inherited = placement.shards(kind).stream()
                    .collect(Collectors.groupingBy(
                            shard -> Succession.of(placement, shard.id()).stream()
                                    .limit(2)
                                    .map(shard::node)
                                    .toList(),
                            Collectors.counting()));
            assertThat(inherited.values()).containsOnly((long) shardsOfEach / size / 2);
        }
    }

    @Test
    void thoseElectedInADeadNodesPlaceStay() {
        Model model = new Model(nodes(0, 3, 1), 6, 6);
        model.presence.put("n0", Health.Presence.DEAD);
        List<Shard> orphans = model.placement.shards("a").stream()
                .filter(shard -> shard.node(shard.preferred()).equals("n0"))
                .toList();

        for (List<String> heirs : List.of(List.of("n1", "n2"), List.of("n2", "n1"))) {
            IntStream.range(0, 2)
                    .forEach(each -> model.elected.put(orphans.get(each).id(), heirs.get(each)));
            List<Shard> planned = Planner.plan(model.placement, model);
            assertThat(orphans.stream()
                            .map(orphan -> planned.get(orphan.id()))
                            .map(shard -> shard.node(shard.preferred())))
                    .isEqualTo(heirs);
        }
    }

    @Test
    void aNodeThatReturnsKeepsWhatWasStillBeingRebuiltAndLeadsOnlyOnceItHasCaughtUp() {
        Model model = new Model(nodes(0, 6, 1), 12, 12);
        model.presence.put("n5", Health.Presence.DEAD);
        model.step();
        assertThat(model.placement.shards()).anyMatch(shard -> shard.move() != null);

        model.presence.remove("n5");
        model.behind.add("n5");
        model.settle();
        assertThat(model.switches).isZero();
        assertThat(model.leaders("a")).doesNotContainKey("n5");

        model.behind.clear();
        model.settle();
        assertThat(model.leaders("a").values()).hasSize(6).containsOnly(2L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void aMoveOutlivesItsTargetAtAnyStep(int steps) {
        Model model = new Model(nodes(0, 5, 1), 10, 10);
        model.put(Model.node(0, "z0", 4, "a", "b").with(Member.State.DRAINING));
        IntStream.range(0, steps).forEach(_ -> model.step());
        model.presence.put("n4", Health.Presence.DEAD);
        model.settle();

        assertThat(model.placement.shards()).noneMatch(shard -> shard.involves("n0") || shard.involves("n4"));
    }

    @Test
    void onlyAnOperatorGivesUpOnADeadPeerOfARestartedReplica() {
        Model model = new Model(nodes(0, 3, 1), 3, 3);
        model.presence.put("n0", Health.Presence.DEAD);
        model.restarted.add("n1");
        nodes(3, 4, 1).forEach(model::put);
        model.settle();
        assertThat(model.switches).isZero();

        model.put(Model.node(0, "z0", 4, "a", "b").with(Member.State.REMOVED));
        model.settle();
        assertThat(model.placement.shards()).noneMatch(shard -> shard.involves("n0"));
    }

    @Test
    void anImpairedNodeKeepsItsReplicasAndLeadsNothingUntilItRecovers() {
        Model model = new Model(nodes(0, 3, 1), 12, 12);
        model.impaired.add("n1");
        model.settle();
        assertThat(model.leaders("a")).containsOnlyKeys("n0", "n2").containsEntry("n0", 6L);

        model.presence.put("n2", Health.Presence.SILENT);
        model.settle();
        assertThat(model.leaders("a")).containsOnlyKeys("n0");

        model.presence.clear();
        model.impaired.clear();
        model.settle();
        assertThat(model.leaders("a").values()).hasSize(3).containsOnly(4L);
        assertThat(model.switches).isZero();
    }

    @Test
    void anImpairedNodeGetsReplicasOnlyIfNoOtherCanTakeThem() {
        Model model = new Model(nodes(0, 3, 1), 12, 12);
        nodes(3, 4, 1).forEach(model::put);
        model.impaired.add("n3");
        model.settle();
        assertThat(model.switches).isZero();

        model.presence.put("n0", Health.Presence.DEAD);
        model.settle();
        assertThat(model.replicas("a")).containsEntry("n3", 12L);
    }

    @Test
    void leadersKeepToTheirZoneWhileItCanLead() {
        Model model = new Model(nodes(0, 6, 3), 12, 12);
        model.placement = model.placement.configured(LeaderZones.SETTING.name(), "z1");
        model.settle();
        assertThat(model.leaders("a")).containsOnlyKeys("n1", "n4").containsEntry("n1", 6L);
        assertThat(model.leaders("b")).containsOnlyKeys("n1", "n4");

        model.impaired.addAll(List.of("n1", "n4"));
        model.settle();
        assertThat(model.leaders("a")).containsOnlyKeys("n0", "n2", "n3", "n5");

        model.impaired.clear();
        model.settle();
        assertThat(model.leaders("a")).containsOnlyKeys("n1", "n4");

        model.placement = model.placement.configured(LeaderZones.SETTING.name(), "");
        model.settle();
        assertThat(model.leaders("a").values()).hasSize(6).containsOnly(2L);
        assertThat(model.switches).isZero();
    }

    @Test
    void everyShardGetsAReplicaInTheLeadersZone() {
        Model model = new Model(nodes(0, 10, 5), 12, 12);
        model.placement = model.placement.configured(LeaderZones.SETTING.name(), "z1");
        model.settle();

        assertThat(model.leaders("a")).containsOnlyKeys("n1", "n6");
        assertThat(model.leaders("b")).containsOnlyKeys("n1", "n6");
        assertThat(model.placement.shards()).allMatch(shard -> model.zones(shard) == 3);
    }

    @Test
    void aNodeInTheLeadersZoneCanBeDrainedAndItsZoneLost() {
        Model model = new Model(nodes(0, 6, 3), 12, 12);
        model.placement = model.placement.configured(LeaderZones.SETTING.name(), "z1");
        model.put(Model.node(1, "z1", 4, "a", "b").with(Member.State.DRAINING));
        model.settle();
        assertThat(model.leaders("a")).containsOnlyKeys("n4");

        model.presence.put("n4", Health.Presence.DEAD);
        model.settle();
        assertThat(model.leaders("a")).containsOnlyKeys("n0", "n2", "n3", "n5");
    }

    @Test
    void everyShardGetsAReplicaInTheSecondChoiceAndIsLedFromThereWhileTheFirstIsSilent() {
        Model model = new Model(nodes(0, 10, 5), 12, 12);
        model.placement = model.placement.configured(LeaderZones.SETTING.to(new LeaderZones(List.of("z3", "z1"))));
        model.settle();
        assertThat(model.leaders("a")).containsOnlyKeys("n3", "n8");

        List.of("n3", "n8").forEach(node -> model.presence.put(node, Health.Presence.SILENT));
        model.settle();
        assertThat(model.leaders("a")).containsOnlyKeys("n1", "n6");

        model.presence.clear();
        model.settle();
        assertThat(model.leaders("a")).containsOnlyKeys("n3", "n8");
    }

    @Test
    void aZoneThatIsWaitedForKeepsItsReplicasButForThoseOfARemovedNode() {
        Model model = new Model(nodes(0, 9, 3), new Founding.Replicas(5, 5), 12, 12);
        model.placement = model.placement.configured(LeaderZones.SETTING.name(), "z0");
        model.settle();
        List.of("n0", "n3", "n6").forEach(node -> model.presence.put(node, Health.Presence.DEAD));
        model.awaitedZones.add("z0");
        model.settle();
        assertThat(model.switches).isZero();
        assertThat(model.leaders("a")).doesNotContainKeys("n0", "n3", "n6");

        model.put(Model.node(0, "z0", 4, "a", "b").with(Member.State.REMOVED));
        model.settle();
        assertThat(model.replicas("a")).containsKeys("n3", "n6").doesNotContainKey("n0");

        model.awaitedZones.clear();
        model.settle();
        assertThat(model.replicas("a")).doesNotContainKeys("n3", "n6");
    }

    @Test
    void withNoLeadersZoneASilentZoneIsRebuiltAtOnce() {
        Model model = new Model(nodes(0, 6, 3), 12, 12);
        List.of("n0", "n3").forEach(node -> model.presence.put(node, Health.Presence.DEAD));
        model.awaitedZones.add("z0");
        model.settle();

        assertThat(model.replicas("a")).doesNotContainKeys("n0", "n3");
    }

    @Test
    void aThousandNodesRebuildALostZone() {
        Model model = new Model(nodes(0, 1000, 10), 2048, 48);
        IntStream.range(0, 100).forEach(node -> model.presence.put("n" + node * 10, Health.Presence.DEAD));
        model.settle();

        assertThat(model.replicas("a").values()).hasSize(900).containsOnly(6L, 7L);
        Map<String, Long> light = new HashMap<>(model.leaders("a"));
        assertThat(model.leadersByReactor("a").values()).containsOnly(1L);
        light.keySet().removeAll(model.leaders("b").keySet());
        assertThat(light.values()).hasSize(900 - 48).containsOnly(2L, 3L, 4L);
        assertThat(model.placement.shards()).allMatch(shard -> model.zones(shard) == 3);
    }
}

package pay.tessaly.cluster.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Gossip as a graph, at every size. The simulation's {@code decisions} suite runs the real nodes at a few. */
class GossipPeersTest {
    private static final int MAX_NODES = 1000;

    private static List<GossipPeers> cluster(int size) {
        List<String> ring = IntStream.range(0, size).mapToObj(Integer::toString).toList();
        return IntStream.range(0, size)
                .mapToObj(node -> new GossipPeers(ring, node))
                .toList();
    }

    private static IntStream sizes() {
        return IntStream.rangeClosed(3, MAX_NODES).parallel();
    }

    @Test
    void newsTakesFewHopsAndEveryNodeFewPeers() {
        sizes().forEach(size -> {
            List<GossipPeers> nodes = cluster(size);
            int[] hops = new int[size];
            int[] toldBy = new int[size];
            Arrays.fill(hops, 1, size, -1);
            for (var next = new ArrayDeque<>(List.of(0)); !next.isEmpty(); ) {
                int from = next.remove();
                for (String address : nodes.get(from).audience()) {
                    int to = Integer.parseInt(address);
                    toldBy[to]++;
                    if (hops[to] < 0) {
                        hops[to] = hops[from] + 1;
                        next.add(to);
                    }
                }
            }
            assertThat(IntStream.of(hops).min().orElseThrow())
                    .as("%d nodes", size)
                    .isZero();
            assertThat(IntStream.of(hops).max().orElseThrow())
                    .as("%d nodes", size)
                    .isLessThanOrEqualTo(16);
            assertThat(IntStream.of(toldBy).max().orElseThrow())
                    .as("%d nodes", size)
                    .isLessThanOrEqualTo(10);
        });
    }

    @Test
    void twoZonesOfFiveAreAMinorityOfEveryWideSample() {
        IntStream.rangeClosed(1, MAX_NODES / 5).parallel().forEach(perZone -> {
            List<GossipPeers> nodes = cluster(5 * perZone);
            Set<String> all =
                    IntStream.range(0, nodes.size()).mapToObj(Integer::toString).collect(Collectors.toSet());
            for (GossipPeers node : nodes.subList(0, perZone)) {
                List<String> sample = node.wideSampleOf(all);
                int[] inZone = new int[5];
                sample.forEach(address -> inZone[Integer.parseInt(address) / perZone]++);
                Arrays.sort(inZone);
                assertThat(sample).doesNotHaveDuplicates();
                assertThat(sample.size() - inZone[3] - inZone[4])
                        .as("%d a zone", perZone)
                        .isGreaterThanOrEqualTo(GossipPeers.majorityOf(sample));
            }
        });
    }

    @Test
    void anyTwoNodesMeetWithinOneWalk() {
        sizes().forEach(size -> {
            GossipPeers node = cluster(size).get(size / 2);
            assertThat(IntStream.range(0, size).mapToObj(node::walk).distinct().count())
                    .isEqualTo(size);
        });
    }

    @Test
    void aZoneOfThreeIsAMinorityInEverySample() {
        sizes().forEach(size -> {
            int zone = size / 3;
            for (GossipPeers node : cluster(size).subList(0, zone)) {
                long inside = node.sample().stream()
                        .filter(peer -> Integer.parseInt(peer) < zone)
                        .count();
                assertThat(2 * (1 + inside))
                        .as("%d nodes", size)
                        .isLessThan(1 + node.sample().size());
            }
        });
    }

    @Test
    void survivorsConvergeWithoutTheDirectory() {
        sizes().forEach(size -> {
            Random random = new Random(size);
            assertThat(ticksToConverge(size, node -> node >= size / 3))
                    .as("a zone of %d lost", size)
                    .isLessThanOrEqualTo(10);
            assertThat(ticksToConverge(size, node -> node % 3 != 0))
                    .as("each third of %d lost", size)
                    .isLessThanOrEqualTo(15);
            assertThat(ticksToConverge(size, node -> node == 0 || random.nextInt(10) == 0))
                    .as("a tenth of %d left", size)
                    .isLessThan(size);
        });
    }

    /** A node tells its audience only at its next tick here, though a real one does so at once. */
    private static int ticksToConverge(int size, IntPredicate survives) {
        List<GossipPeers> nodes = cluster(size);
        int[] alive = IntStream.range(0, size).filter(survives).toArray();
        boolean[] isAlive = new boolean[size];
        IntStream.of(alive).forEach(node -> isAlive[node] = true);
        boolean[] knows = new boolean[size];
        knows[alive[0]] = true;
        boolean[] told = new boolean[size];
        int ticks = 0;
        while (ticks < size && IntStream.of(alive).anyMatch(node -> !knows[node])) {
            boolean[] knew = knows.clone();
            ticks++;
            for (int node : alive) {
                GossipPeers peers = nodes.get(node);
                List<String> contacts = new ArrayList<>(knew[node] && !told[node] ? peers.audience() : peers.sample());
                told[node] = knew[node];
                contacts.add(peers.walk(ticks));
                for (String address : contacts) {
                    int peer = Integer.parseInt(address);
                    if (isAlive[peer] && knew[node] != knew[peer]) {
                        knows[node] = true;
                        knows[peer] = true;
                    }
                }
            }
        }
        return ticks;
    }
}

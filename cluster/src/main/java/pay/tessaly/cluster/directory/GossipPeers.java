package pay.tessaly.cluster.directory;

import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;

/**
 * Whom one node gossips with. The members stand in a ring, zone by zone.
 *
 * <p>Any fixed choice of a few peers can be cut apart by the wrong failures. So a node that hears the directory
 * learns of news from there, and one that doesn't also walks through all the members, one at a time.
 */
final class GossipPeers {
    static final int MAX_SAMPLE = 6;

    /** A zone may have one more than its share, so two of five have 14 at most, which is still a minority. */
    private static final int MAX_WIDE_SAMPLE = 30;

    /** How far ahead in the ring news is also passed, so that it takes few hops in a large cluster. */
    private static final List<Integer> SHORTCUTS = List.of(1, 7, 43, 257);

    private static final double GOLDEN_SECTION = 0.382;

    private final List<String> ring;
    private final int own;
    private final List<String> sample;
    private final int stride;

    /** @param ring the addresses of all members, this node's among them */
    GossipPeers(List<String> ring, int own) {
        this.ring = ring;
        this.own = own;
        int parts = Math.min(MAX_SAMPLE + 1, ring.size());
        sample = IntStream.range(1, parts)
                .mapToObj(part -> ahead((long) part * ring.size() / parts))
                .toList();
        stride = IntStream.iterate((int) (ring.size() * GOLDEN_SECTION), step -> step + 1)
                .filter(step -> BigInteger.valueOf(step)
                        .gcd(BigInteger.valueOf(ring.size()))
                        .equals(BigInteger.ONE))
                .findFirst()
                .orElseThrow();
    }

    /** A node that has yet to be admitted takes the place that it will have. */
    static GossipPeers of(Placement placement, Member self) {
        List<Member> ring = inRing(Stream.concat(
                placement.members().stream().filter(member -> !member.name().equals(self.name())), Stream.of(self)));
        return new GossipPeers(ring.stream().map(Member::address).toList(), ring.indexOf(self));
    }

    private static List<Member> inRing(Stream<Member> members) {
        return members.sorted(Comparator.comparing(Member::zone).thenComparing(Member::name))
                .toList();
    }

    /** Which of these members have a majority of their samples among them, and so can renew their leases alone. */
    static List<String> selfSufficient(Placement placement, Set<String> names) {
        List<String> ring =
                inRing(placement.members().stream()).stream().map(Member::name).toList();
        return IntStream.range(0, ring.size())
                .filter(own -> names.contains(ring.get(own)))
                .filter(own -> {
                    List<String> sample = new GossipPeers(ring, own).sample;
                    return sample.stream().filter(names::contains).count() >= majorityOf(sample);
                })
                .mapToObj(ring::get)
                .toList();
    }

    /** How many of a sample make a majority with the node itself. */
    static int majorityOf(List<String> sample) {
        return (sample.size() - 1) / 2 + 1;
    }

    int members() {
        return ring.size();
    }

    /**
     * The peers that stand for the whole cluster: all of a small one, and otherwise some at equal distances. Each zone
     * then has its share of them, so a zone of three that is cut off, or has a wrong time, is a minority here too.
     */
    List<String> sample() {
        return sample;
    }

    /** Like {@link #sample}, but of some members only, and fine enough that two zones of five are a minority. */
    List<String> wideSampleOf(Set<String> addresses) {
        List<String> others = IntStream.range(1, ring.size())
                .mapToObj(this::ahead)
                .filter(addresses::contains)
                .toList();
        int size = Math.min(MAX_WIDE_SAMPLE, others.size());
        return IntStream.rangeClosed(1, size)
                .mapToObj(part -> others.get(part * (others.size() + 1) / (size + 1) - 1))
                .toList();
    }

    /** The other members. */
    List<String> unsampled() {
        return IntStream.range(1, ring.size())
                .mapToObj(this::ahead)
                .filter(address -> !sample.contains(address))
                .toList();
    }

    /** Who is told at once when this node has news. */
    List<String> audience() {
        Stream<String> shortcuts =
                SHORTCUTS.stream().filter(distance -> distance < ring.size()).map(this::ahead);
        return Stream.concat(sample.stream(), shortcuts).distinct().toList();
    }

    /** As many steps as there are members reach every one. Each is long, so that a dead zone is soon left behind. */
    String walk(long step) {
        return ahead(step * stride);
    }

    private String ahead(long distance) {
        return ring.get((int) ((own + distance) % ring.size()));
    }
}

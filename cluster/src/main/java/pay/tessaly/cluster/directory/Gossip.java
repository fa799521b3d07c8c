package pay.tessaly.cluster.directory;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.health.Delays;
import pay.tessaly.cluster.health.HealthReport;
import pay.tessaly.cluster.placement.Change;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;

/** What nodes tell each other about the cluster itself. */
sealed interface Gossip extends Encodable {
    /** From a node that has a placement, or with version 0 from one that has none. */
    record Hello(long version) implements Gossip {}

    /** A {@link Hello} that is always answered. From level V0_3 on. */
    record Ping(long version, long askedMs) implements Gossip {}

    /**
     * @param askedMs from the ping, and so by its sender's steady clock
     * @param systemMs the system's time of day
     * @param checkedMs the time of day that the node goes by
     */
    record Pong(
            long version, long askedMs, long systemMs, long checkedMs, HealthReport health, String zone, Delays delays)
            implements Gossip {
        static final long UNCHECKED = 0;

        /** It has given up waiting for a majority, and goes by a guess. */
        static final long GUESSED = 1;
    }

    /**
     * While the directory doesn't answer: the name of the node at the sender's address.
     *
     * @param others where it has heard the directory's replicas, if not where they are listed
     */
    record Whereabouts(String node, List<String> others, boolean wantsAnswer) implements Gossip {}

    /** Twice a second for as long as it is so, and once when it has ended. */
    record ShortOfDisk(String node, boolean isShort) implements Gossip {}

    /** Likewise, to every member: the shards that the sender leads, and that can't commit without such a node. */
    record ShortShards(List<Integer> shards, boolean areShort) implements Gossip {}

    /** How far the sender's write-ahead log is on disk: see {@link FolderWitness}. Since V0_6, like the next. */
    record Synced(String node, long position) implements Gossip {
        /** It asks what the receiver last heard. */
        static final long STARTING = -1;
    }

    record Witnessed(String node, long position) implements Gossip {}

    /** What one replica of each kind may count on at the sender: see {@link HeapNews}. Since V0_8. */
    record Heap(String node, Map<String, Long> byKind, boolean wantsAnswer) implements Gossip {}

    record News(Placement placement) implements Gossip {}

    record Changed(Change change) implements Gossip {}

    /**
     * From a node without a placement, to the one that it thinks would found the cluster.
     *
     * @param supports the newest level of its build
     */
    record Enlist(Member member, FeatureLevel supports) implements Gossip {}

    /** From a node without a placement: who would found the cluster, and why that hasn't happened. */
    record Waiting(String founder, String obstacle) implements Gossip {}

    record Found(Founding founding) implements Gossip {}

    @Override
    default void write(Encoder out) {
        switch (this) {
            case Hello(long version) -> out.number(0).number(version);
            case News(Placement placement) -> placement.write(out.number(1));
            case Enlist(Member member, FeatureLevel supports) -> {
                member.write(out.number(2));
                out.number(supports.number());
            }
            case Waiting(String founder, String obstacle) ->
                out.number(3).text(founder).text(obstacle);
            case Found(Founding founding) -> founding.write(out.number(4));
            case Changed(Change change) -> change.write(out.number(5));
            case Whereabouts(String node, List<String> others, boolean wantsAnswer) ->
                out.number(8)
                        .text(node)
                        .list(others, (address, to) -> to.text(address))
                        .flag(wantsAnswer);
            case ShortOfDisk(String node, boolean isShort) ->
                out.number(9).text(node).flag(isShort);
            case ShortShards(List<Integer> shards, boolean areShort) ->
                out.number(10).list(shards, (shard, to) -> to.number(shard)).flag(areShort);
            case Synced(String node, long position) -> out.number(11).text(node).number(position);
            case Witnessed(String node, long position) ->
                out.number(12).text(node).number(position);
            case Heap(String node, Map<String, Long> byKind, boolean wantsAnswer) ->
                out.number(13)
                        .text(node)
                        .list(
                                new TreeMap<>(byKind).entrySet(),
                                (kind, to) -> to.text(kind.getKey()).number(kind.getValue()))
                        .flag(wantsAnswer);
            case Ping(long version, long askedMs) ->
                out.number(6).number(version).number(askedMs);
            case Pong(
                    long version,
                    long askedMs,
                    long systemMs,
                    long checkedMs,
                    HealthReport health,
                    String zone,
                    Delays delays) -> {
                health.write(out.number(7)
                        .number(version)
                        .number(askedMs)
                        .number(systemMs)
                        .number(checkedMs));
                delays.write(out.text(zone));
            }
        }
    }

    static Gossip read(Decoder in) {
        int tag = in.count();
        return switch (tag) {
            case 0 -> new Hello(in.number());
            case 1 -> new News(Placement.read(in));
            case 2 -> new Enlist(Member.read(in), FeatureLevel.sharedWith(in.number()));
            case 3 -> new Waiting(in.text(), in.text());
            case 4 -> new Found(Founding.read(in));
            case 5 -> new Changed(Change.read(in));
            case 6 -> new Ping(in.number(), in.number());
            case 7 ->
                new Pong(
                        in.number(),
                        in.number(),
                        in.number(),
                        in.number(),
                        HealthReport.read(in),
                        in.text(),
                        Delays.read(in));
            case 8 -> new Whereabouts(in.text(), in.list(Decoder::text), in.flag());
            case 9 -> new ShortOfDisk(in.text(), in.flag());
            case 10 -> new ShortShards(in.list(Decoder::count), in.flag());
            case 11 -> new Synced(in.text(), in.number());
            case 12 -> new Witnessed(in.text(), in.number());
            case 13 ->
                new Heap(
                        in.text(),
                        in.list(from -> Map.entry(from.text(), from.number())).stream()
                                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::min)),
                        in.flag());
            default -> throw MalformedException.unknown("gossip", tag);
        };
    }
}

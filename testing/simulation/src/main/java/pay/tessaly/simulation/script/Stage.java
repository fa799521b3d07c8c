package pay.tessaly.simulation.script;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.Node;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.replica.Inspection;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** The replicas of the only checkout shard. A script decides which of their messages arrive, and when. */
final class Stage {
    static final int SHARD = 1;
    private static final int WITNESSED_TAG = 12;
    private static final long SETTLE_MS = 500;
    private static final long PATIENCE_MS = 20_000;

    private final World world;
    private final Timeline time;
    private final List<PeerMessage> sent = new ArrayList<>();
    private final Map<Integer, Node> leaderOfTerm = new HashMap<>();
    private Predicate<PeerMessage> passes = _ -> true;
    private BiPredicate<Machine, Message> hearsOthers = (_, _) -> true;

    Stage(World world) {
        this.world = world;
        time = world.time();
        world.wires().censorWith(this::censor);
    }

    private byte[] censor(Machine from, Machine to, byte[] packet) {
        Decoder in = new Decoder(packet);
        long cluster = in.number();
        Encoder kept = new Encoder().number(cluster);
        while (in.remaining() > 0) {
            int start = packet.length - in.remaining();
            Message message = Message.read(in);
            byte[] bytes = Arrays.copyOfRange(packet, start, packet.length - in.remaining());
            if (message.type() == Message.Type.PEER && message.target() == SHARD) {
                byte[] alone = new Encoder()
                        .number(cluster)
                        .raw(bytes, 0, bytes.length)
                        .toBytes();
                sent.add(PeerMessage.read(
                        from,
                        to,
                        world.shape().replicas(),
                        message.body(),
                        () -> time.afterUs(1, () -> to.receive(from, alone))));
                boolean passing = passes.test(sent.getLast());
                time.trace(() -> "%s %s %s to %s"
                        .formatted(
                                from,
                                passing ? "sends" : "is kept from sending",
                                sent.getLast().kind(),
                                to));
                if (!passing) {
                    continue;
                }
            } else if (!hearsOthers.test(to, message)) {
                continue;
            }
            kept.raw(bytes, 0, bytes.length);
        }
        return kept.toBytes();
    }

    /** From now on, only these messages arrive by themselves. */
    void letThrough(Predicate<PeerMessage> which) {
        passes = which;
    }

    /** The same, but a machine that is about to start hears each of these peers once, and so makes its claim. */
    void letThroughAfterAClaim(Machine starting, List<Machine> peers, Predicate<PeerMessage> which) {
        List<Machine> unheard = new ArrayList<>(peers);
        passes = which.or(message -> (message.kind() == PeerMessage.Kind.PROBE
                        && message.from() == starting
                        && unheard.contains(message.to()))
                || (message.kind() == PeerMessage.Kind.REPORT
                        && message.to() == starting
                        && unheard.remove(message.from())));
    }

    /** From now on, only these machines get any messages but those between the replicas. */
    void keepInformed(Predicate<Machine> which) {
        hearsOthers = (to, _) -> which.test(to);
    }

    /** From now on, no other shard can be reached. The nodes still answer pings, so none counts as cut off and refuses its clients. */
    void silenceOtherShards() {
        silence(message -> message.type() != Message.Type.GOSSIP);
    }

    /** From now on, these messages are lost, unless they are between the replicas. */
    void silence(Predicate<Message> which) {
        hearsOthers = (_, message) -> !which.test(message);
    }

    /** From now on, no peer tells a node that its disk has gone back. None could, if it went back by less than they have saved. */
    void hideOldDisks() {
        silence(message ->
                message.type() == Message.Type.GOSSIP && message.body().count() == WITNESSED_TAG);
    }

    /** Lets time pass until such a message is sent. */
    PeerMessage next(Predicate<PeerMessage> which) {
        sent.clear();
        await(() -> sent.stream().anyMatch(which), "a letter");
        return sent.stream().filter(which).findFirst().orElseThrow();
    }

    void await(BooleanSupplier condition, String what) {
        long deadlineMs = time.nowMs() + PATIENCE_MS;
        while (!condition.getAsBoolean()) {
            Violation.unless(time.nowMs() < deadlineMs, "the script waited in vain for %s: %s", what, world);
            passMs(1);
        }
    }

    /** Checks the leaders every millisecond. */
    void passMs(long durationMs) {
        for (long left = durationMs; left > 0; left--) {
            time.passMs(1);
            checkLeaders();
        }
    }

    private void checkLeaders() {
        for (Machine machine : world.machines()) {
            replicaOf(machine)
                    .filter(Inspection::leading)
                    .forEach(leader -> Violation.unless(
                            leaderOfTerm.computeIfAbsent(leader.term(), _ -> machine.node()) == machine.node(),
                            "term %s has two leaders",
                            leader.term()));
        }
        List<Inspection> leaders = world.machines().stream()
                .flatMap(Stage::replicaOf)
                .filter(Inspection::leading)
                .toList();
        for (Inspection one : leaders) {
            for (Inspection other : leaders) {
                Violation.unless(
                        !one.leasedForNewWork() || !other.leased() || other.term() <= one.term(),
                        "a leader took over within another's lease");
                Violation.unless(
                        !one.leasedForNewWork() || other.term() <= one.term() || electsEarly(),
                        "a leader was elected within another's lease");
            }
        }
    }

    private boolean electsEarly() {
        return world.placement().orElseThrow().featureLevel().atLeast(FeatureLevel.V0_5);
    }

    /** Waits until no hand-over is to come. */
    void settle() {
        Shard shard = shard();
        Machine preferred =
                world.machine(shard.assignments().get(shard.preferred()).node());
        await(() -> holdsLease(preferred) && world.isReady(), "the preferred leader");
        passMs(SETTLE_MS);
    }

    /** Waits for a leader that holds its lease. */
    Machine leader() {
        await(() -> world.machines().stream().anyMatch(Stage::holdsLease), "a leader");
        return world.machines().stream().filter(Stage::holdsLease).findFirst().orElseThrow();
    }

    Shard shard() {
        return world.placement().orElseThrow().shard(SHARD);
    }

    Machine addSpare() {
        Machine spare = world.addMachine();
        spare.start();
        await(() -> world.placement().orElseThrow().member(spare.name()) != null, "a new node to join");
        return spare;
    }

    boolean hasMoved(int replicaId) {
        return shard().assignments().get(replicaId).epoch() > 1;
    }

    /** Drains a node, and waits until its replica has another. */
    void move(Machine from, int replicaId) {
        world.client().insist("PUT", "/v1/cluster/nodes/" + from + "/drain", "", _ -> {});
        Violation.unless(time.passUntil(() -> hasMoved(replicaId), 60_000), "the replica never moved: %s", world);
    }

    static boolean leads(Machine machine) {
        return replicaOf(machine).anyMatch(Inspection::leading);
    }

    static boolean holdsLease(Machine machine) {
        return replicaOf(machine).anyMatch(Inspection::leased);
    }

    Machine anyBut(Machine... taken) {
        return time.any(shard().assignments().stream()
                .map(assignment -> world.machine(assignment.node()))
                .filter(machine -> !List.of(taken).contains(machine))
                .toList());
    }

    private static Stream<Inspection> replicaOf(Machine machine) {
        return Stream.of(machine)
                .filter(up -> up.isUp() && up.node().view().hasPlacement())
                .map(up -> up.node().inspect(SHARD))
                .filter(Objects::nonNull);
    }
}

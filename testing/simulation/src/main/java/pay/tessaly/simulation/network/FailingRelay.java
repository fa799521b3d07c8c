package pay.tessaly.simulation.network;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

/**
 * The busiest relay fails, while its shards stay well, so that all delay is the relay's. No read may fail or take longer
 * than a failover, and after that long all must be as quick as before, and still mostly relayed.
 */
public final class FailingRelay implements Scenario {
    public enum Failure {
        DEAD,
        SLOW,
        /** It serves all others, but nothing that it sends as a relay reaches one node. */
        CUT_OFF_FROM_ONE
    }

    private static final long WARM_MS = 2500;
    private static final long FAILOVER_MS = 2000;
    private static final long SLOW_MS = 250;

    /** The tags of a relay's messages. */
    private static final List<Integer> ASKS_FOR_RELAYING = List.of(0, 1, 3);

    private static final int TO_FIRST_RELAY = 0;
    private static final int TO_LAST_RELAY = 1;
    private static final int LAST_HOP = 2;

    private final Timeline time;
    private final int firstHop;
    private final Predicate<Machine> mayBeCutOff;
    private final List<Reply> replies = new ArrayList<>();
    private final Map<String, Long> relayedBy = new HashMap<>();
    private long struckMessages;
    private boolean reading = true;

    public static FailingRelay betweenCells(World world, Failure failure) {
        return new FailingRelay(world, failure, TO_FIRST_RELAY, _ -> true);
    }

    /** For a cluster whose ledger shards are so few that a call to one passes only its own cell's relay. */
    public static FailingRelay beforeHubs(World world, Failure failure) {
        world.awaitLeadersInPlace();
        return new FailingRelay(world, failure, TO_LAST_RELAY, HubCensus.ledgerLeaders(world)::contains);
    }

    private FailingRelay(World world, Failure failure, int firstHop, Predicate<Machine> mayBeCutOff) {
        this.firstHop = firstHop;
        this.mayBeCutOff = mayBeCutOff;
        time = world.time();
        Readers.start(world, () -> reading, replies::add);
        time.passMs(WARM_MS);
        world.wires().censorWith(this::count);
        long startUs = time.nowUs();
        time.passMs(1000);
        long relayedBefore = relayed();
        Violation.unless(relayedBefore > 0, "nothing is relayed");

        Machine relay = world.machine(Collections.max(relayedBy.entrySet(), Map.Entry.comparingByValue())
                .getKey());
        Wires.Censor fault = fault(failure, relay);
        long failedUs = time.nowUs();
        world.wires().censorWith(fault);
        time.passMs(FAILOVER_MS);
        Violation.unless(struckMessages > 0, "the fault dropped or delayed no message");
        long recoveredUs = time.nowUs();
        relayedBy.clear();
        world.wires().censorWith((from, to, packet) -> count(from, to, fault.cut(from, to, packet)));
        time.passMs(1000);
        reading = false;
        long relayedAfter = relayed();
        time.passMs(5000);

        replies.forEach(reply -> Violation.unless(reply.isSuccess(), "a read failed: %s", reply));
        long beforeMs = slowestMs(reply -> reply.sentUs() > startUs && reply.receivedUs() < failedUs);
        long duringMs = slowestMs(_ -> true);
        long afterMs = slowestMs(reply -> reply.sentUs() > recoveredUs);
        time.count("ms of the slowest read, before", beforeMs);
        time.count("ms of the slowest read, at the failure", duringMs);
        time.count("ms of the slowest read, after", afterMs);
        Violation.unless(beforeMs <= FAILOVER_MS / 4, "a read took %s ms with no fault", beforeMs);
        Violation.unless(duringMs <= FAILOVER_MS, "a read took %s ms", duringMs);
        Violation.unless(afterMs <= 2 * beforeMs + 30, "reads take up to %s ms, from %s", afterMs, beforeMs);
        Violation.unless(
                2 * relayedAfter >= relayedBefore, "relayed messages fell from %s to %s", relayedBefore, relayedAfter);
    }

    private Wires.Censor fault(Failure failure, Machine relay) {
        List<Machine> unreachable = new ArrayList<>();
        return (from, to, packet) -> {
            Map<Boolean, List<Message>> struck = Packets.messages(packet).stream()
                    .collect(Collectors.partitioningBy(message -> failure == Failure.CUT_OFF_FROM_ONE
                            ? from == relay
                                    && (unreachable.isEmpty()
                                            ? tag(message) == LAST_HOP && mayBeCutOff.test(to)
                                            : unreachable.contains(to) && tag(message) >= 0)
                            : to == relay && ASKS_FOR_RELAYING.contains(tag(message))));
            List<Message> held = struck.getOrDefault(true, List.of());
            struckMessages += held.size();
            if (held.isEmpty()) {
                return packet;
            } else if (failure == Failure.SLOW) {
                time.afterMs(SLOW_MS, () -> to.receive(from, Packets.with(held, packet)));
            } else if (unreachable.isEmpty()) {
                unreachable.add(to);
            }
            return Packets.with(struck.getOrDefault(false, List.of()), packet);
        };
    }

    private byte[] count(Machine from, Machine to, byte[] packet) {
        for (Message message : Packets.messages(packet)) {
            if (tag(message) == firstHop) {
                relayedBy.merge(to.name(), 1L, Long::sum);
            }
        }
        return packet;
    }

    private long relayed() {
        return relayedBy.values().stream().mapToLong(Long::longValue).sum();
    }

    private static int tag(Message message) {
        return message.type() == Message.Type.RELAY ? message.body().fork().count() : -1;
    }

    private long slowestMs(Predicate<Reply> which) {
        return replies.stream()
                        .filter(which)
                        .mapToLong(reply -> reply.receivedUs() - reply.sentUs())
                        .max()
                        .orElseThrow()
                / 1000;
    }
}

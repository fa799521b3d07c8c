package pay.tessaly.simulation.network;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

/**
 * A minority is cut off from its peers, one way or both, while clients still reach it. Within a second it must fail {@code /readyz}
 * and keep no client waiting, and what it refuses must never be saved. Lesser faults come first, in which no node may take itself for cut off.
 */
public final class CutOffNodes implements Scenario {
    private static final long NOTICE_MS = 1000;
    private static final long REFUSAL_MS = 100;
    private static final long SETTLE_MS = 4000;

    private record Attempt(Machine machine, String path, Reply reply) {}

    private final World world;
    private final Timeline time;
    private final List<Machine> minority = new ArrayList<>();
    private final List<Machine> majority;
    private final List<Attempt> attempts = new ArrayList<>();

    /** Those that have no reason to take themselves for cut off. */
    private List<Machine> inTouch;

    private int sent;

    /** The largest has more nodes than a node's sample of its peers. */
    public static Shape shape(Timeline time) {
        int nodes = time.any(List.of(3, 3, 3, 4, 5, 5, 10));
        int replicas = nodes == 5 ? 5 : 3;
        return Shape.small(time)
                .withNodes(nodes, 0)
                .withReplicas(replicas, replicas)
                .withLogSegmentBytes(1 << 20)
                .withFaultyMs(1);
    }

    public CutOffNodes(World world) {
        this.world = world;
        time = world.time();
        majority = new ArrayList<>(world.machines());
        for (long left = time.random().nextLong(1, world.shape().replicas() / 2 + 1); left > 0; left--) {
            minority.add(majority.remove(time.random().nextInt(majority.size())));
        }
        inTouch = world.machines();
        time.passMs(SETTLE_MS);
        time.repeat(20, world::isFaulty, this::expectNoAlarm);
        // A quiet node has only its pings to go by.
        time.repeat(time.any(List.of(10L, 100L, 3000L)), world::isFaulty, () -> checkOut(world.anyMachine()));
        time.passMs(time.between(1000, 2000));
        playLesserFault();
        Violation.unless(
                time.passUntil(world::isReady, 30_000), "the nodes aren't ready after a lesser fault: %s", world);
        time.passMs(SETTLE_MS + time.random().nextLong(500));
        playCut();
    }

    private void playLesserFault() {
        switch (time.random().nextInt(4)) {
            case 0 -> {
                inTouch = majority;
                minority.forEach(time.chance(0.5) ? Machine::kill : Machine::cutPower);
                time.passMs(SETTLE_MS);
                minority.forEach(Machine::start);
            }
            case 1 -> {
                for (int stall = 0; stall < 10; stall++) {
                    Runnable thaw = minority.getFirst().freeze();
                    time.passMs(time.between(100, 2500));
                    thaw.run();
                    time.passMs(time.between(1, 700));
                }
            }
            case 2 -> {
                for (int stall = 0; stall < 10; stall++) {
                    List<Runnable> thaws =
                            world.machines().stream().map(Machine::freeze).toList();
                    time.passMs(time.between(300, 2000));
                    thaws.forEach(thaw -> time.afterMs(time.random().nextLong(150), thaw));
                    time.passMs(time.between(300, 1000));
                }
            }
            default -> {
                long oneWayMs = time.between(30, 150);
                world.wires().setDistance((_, _) -> oneWayMs);
                time.passMs(SETTLE_MS);
                world.wires().setDistance((_, _) -> 0);
            }
        }
    }

    private void playCut() {
        inTouch = majority;
        boolean holds = time.chance(0.5);
        var out = new Wires.Trouble(Set.copyOf(minority), Set.copyOf(majority), holds ? 0 : 1, 0, holds);
        var in = new Wires.Trouble(out.to(), out.from(), out.lossShare(), 0, holds);
        for (int open = 0; open < 5; open++) {
            checkOut(time.any(minority));
        }
        time.passMs(time.random().nextLong(30));
        long cutMs = time.nowMs();
        time.trace(() -> "FAULT " + minority + " are cut off");
        List<Runnable> mends = time.any(List.of(List.of(out, in), List.of(out), List.of(in))).stream()
                .map(world.wires()::add)
                .toList();
        time.passMs(NOTICE_MS);
        for (long endMs = cutMs + time.between(2000, 8000); time.nowMs() < endMs; time.passMs(100)) {
            Machine machine = time.any(minority);
            checkOut(machine);
            world.client()
                    .call(
                            machine,
                            "GET",
                            "/readyz",
                            "",
                            reply -> Violation.unless(reply.status() == 503, "%s is cut off, yet %s", machine, reply));
        }
        long healMs = time.nowMs();
        mends.forEach(Runnable::run);
        Violation.unless(time.passUntil(world::isReady, 30_000), "the nodes aren't ready after the cut");
        time.passMs(SETTLE_MS);
        attempts.stream()
                .filter(attempt -> minority.contains(attempt.machine))
                .forEach(attempt -> expectNoWait(attempt.reply, cutMs, healMs));
    }

    private void expectNoWait(Reply reply, long cutMs, long healMs) {
        long sentMs = reply.sentUs() / 1000;
        if (sentMs > cutMs - NOTICE_MS && sentMs < healMs - REFUSAL_MS) {
            Violation.unless(
                    reply.receivedUs() / 1000 <= Math.max(cutMs + NOTICE_MS, sentMs + REFUSAL_MS),
                    "a node that was cut off at %d ms kept a client waiting: %s",
                    cutMs,
                    reply);
            Violation.unless(
                    sentMs < cutMs + NOTICE_MS || reply.isRefusal(), "a node that is cut off left doubt: %s", reply);
            time.count("answers of " + reply.status() + " around the cut", 1);
        }
    }

    private void expectNoAlarm() {
        for (Machine machine : inTouch) {
            Violation.unless(
                    !machine.node().view().contacts().isCutOff(), "%s wrongly takes itself for cut off", machine);
        }
    }

    private void checkOut(Machine machine) {
        String path = "/v1/checkouts/c" + sent++;
        String order = """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "s", "amount": 1000}]}""";
        world.client()
                .call(
                        machine,
                        "PUT",
                        path + "?wait=5",
                        order,
                        reply -> attempts.add(new Attempt(machine, path, reply)));
    }

    @Override
    public String unfinished() {
        return attempts.size() < sent ? "some checkouts have no answer" : "";
    }

    @Override
    public void inspect() {
        for (Attempt attempt : attempts) {
            Violation.unless(
                    !attempt.reply.isRefusal()
                            || world.client().await("GET", attempt.path, "").status() == 404,
                    "it was refused, yet saved: %s",
                    attempt.reply);
        }
    }
}

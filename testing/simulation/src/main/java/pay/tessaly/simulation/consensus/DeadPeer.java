package pay.tessaly.simulation.consensus;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import pay.tessaly.cluster.health.HealthReport;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/**
 * One of three nodes is dead, and another restarts. If the dead one was out by then, service must return by itself. If
 * not, or if the disk is old or empty, it must stay down, say why, and return on the operator's command.
 */
public final class DeadPeer implements Scenario {
    private static final long MINUTE_MS = 60_000;
    private static final long SERVING_MS = 5000;
    private static final int SAVES = 3;

    private final World world;
    private final Timeline time;
    private final Machine dead;
    private final Machine restarted;
    private final Machine third;
    private boolean lossy;

    /** Packets that the cut held up may still bring the last writes to the third node, so not all need be lost. */
    private List<Integer> beforeTheReturn = List.of();

    private DeadPeer(World world) {
        this.world = world;
        time = world.time();
        List<Machine> machines = new ArrayList<>(world.machines());
        dead = machines.remove(time.random().nextInt(3));
        restarted = machines.remove(time.random().nextInt(2));
        third = machines.getFirst();
    }

    /** Plays the whole outage, while the traffic of other scenarios goes on. */
    public static DeadPeer play(World world) {
        DeadPeer outage = new DeadPeer(world);
        OutageSteps.playAny(
                world.time(),
                outage::restartAfterAMinute,
                outage::plannedStop,
                outage::secondCrash,
                outage::twoOfThreeReturn,
                outage::survivorDiesWhileAPeerIsOut);
        return outage;
    }

    /** The forced start loses writes here, so no payment checks can run beside it. */
    public static DeadPeer playWithLoss(World world) {
        DeadPeer outage = new DeadPeer(world);
        outage.lossy = true;
        outage.forcedStartOnAnOldDisk();
        return outage;
    }

    private void restartAfterAMinute() {
        MemoryDisk before = restarted.disk().copy();
        dead.cutPower();
        time.passMs(MINUTE_MS);
        int disk = time.random().nextInt(3);
        switch (disk) {
            case 0 -> restarted.cutPower();
            case 1 -> restarted.replaceDisk(before);
            default -> restarted.wipe();
        }
        restarted.start();
        if (disk > 0) {
            forceStartWithout(dead);
        }
        expectService("restarts after a minute");
    }

    private void plannedStop() {
        dead.cutPower();
        long diedMs = time.nowMs();
        time.passMs(time.between(1, 10_000));
        OutageSteps.stopBy(world, restarted, diedMs + OutageSteps.OUT_AFTER_DEATH_MS);
        restarted.start();
        expectService("planned stops");
    }

    private void secondCrash() {
        dead.cutPower();
        time.passMs(time.between(1, 10_000));
        restarted.cutPower();
        restarted.start();
        forceStartWithout(dead);
        expectService("second crashes");
    }

    /** Even if the third was out, only their disks say so, and both may be old. */
    private void twoOfThreeReturn() {
        if (time.chance(0.5)) {
            dead.cutPower();
            time.passMs(MINUTE_MS);
        }
        world.machines().forEach(Machine::cutPower);
        List.of(restarted, third).forEach(Machine::start);
        forceStartWithout(dead);
        expectService("blackouts that two return from");
    }

    private void survivorDiesWhileAPeerIsOut() {
        restarted.cutPower();
        time.passMs(MINUTE_MS / 2);
        dead.cutPower();
        restarted.start();
        forceStartWithout(dead);
        expectService("survivors that died while a peer was out");
    }

    /** The dead node alone keeps the last writes. When it returns, it must not go on from them. */
    private void forcedStartOnAnOldDisk() {
        MemoryDisk before = restarted.disk().copy();
        Set<Machine> all = Set.copyOf(world.machines());
        List<Runnable> cuts = List.of(
                world.wires().add(new Wires.Trouble(all, Set.of(third), 1, 0, false)),
                world.wires().add(new Wires.Trouble(Set.of(third), all, 1, 0, false)));
        save("lost");
        time.passMs(1000);
        dead.kill();
        restarted.replaceDisk(before);
        restarted.start();
        cuts.forEach(Runnable::run);
        forceStartWithout(dead);
        expectService("forced starts on an old disk");
        acceptAnyLoss();
        save("kept");
        time.passMs(SERVING_MS);
        beforeTheReturn = statuses("lost");
        time.count("checkouts lost by a forced start", Collections.frequency(beforeTheReturn, 404));
    }

    /** The gateway's feed must show what was lost, and raise no alarm if the third node has it all after all. */
    private void acceptAnyLoss() {
        time.passMs(MINUTE_MS / 2);
        List<Integer> answers = new ArrayList<>();
        for (int number = 0; number < SAVES; number++) {
            world.client().call(third, "GET", "/v1/checkouts/lost" + number, "", reply -> answers.add(reply.status()));
        }
        time.passMs(SERVING_MS);
        boolean isAlarmed = third.node().view().health().fails(HealthReport.ROLLBACK_CHECK);
        boolean isLost = IntStream.range(0, SAVES).anyMatch(number -> !isStored("lost" + number));
        Violation.unless(
                isAlarmed == isLost
                        && answers.contains(503) == isLost
                        && List.of(200, 503).containsAll(answers),
                "lost: %s, alarm: %s, reads: %s",
                isLost,
                isAlarmed,
                answers);
        if (isLost) {
            world.client()
                    .call(
                            third,
                            "PUT",
                            "/v1/sellers/probe/payouts/p",
                            "{\"currency\": \"GBP\", \"amount\": 1}",
                            reply -> Violation.unless(reply.status() == 503, "a payout after the loss got %s", reply));
            time.passMs(SERVING_MS);
            time.count("forced starts whose loss the feed showed", 1);
            third.kill();
            third.acceptDataLoss(true);
            third.start();
            time.passMs(2 * SERVING_MS);
            world.client().await("POST", "/v1/intake/checkouts/resume", "");
        }
    }

    private boolean isStored(String checkout) {
        return world.placement().orElseThrow().shards(ShardKinds.CHECKOUT).stream()
                .anyMatch(shard ->
                        requireNonNull(third.inspect(shard.id())).history().find(checkout) != null);
    }

    private void save(String name) {
        for (int number = 0; number < SAVES; number++) {
            Reply reply = world.client().await("PUT", "/v1/checkouts/" + name + number + "?wait=5", Probe.CHECKOUT);
            Violation.unless(reply.isSuccess(), "%s%d wasn't saved: %s", name, number, reply);
        }
    }

    /** The abandoned node's return neither undoes what was saved without it, nor brings back what was given up. */
    @Override
    public void inspect() {
        if (lossy) {
            List<Integer> now = statuses("lost");
            Violation.unless(now.equals(beforeTheReturn), "the lost ones got %s, and now %s", beforeTheReturn, now);
            Violation.unless(statuses("kept").stream().allMatch(status -> status == 200), "a later one is gone");
        }
    }

    private List<Integer> statuses(String name) {
        return IntStream.range(0, SAVES)
                .mapToObj(number -> world.client()
                        .await("GET", "/v1/checkouts/" + name + number, "")
                        .status())
                .toList();
    }

    private void forceStartWithout(Machine gone) {
        time.passMs(time.between(3000, 30_000));
        JsonNode status = world.client().get("/v1/cluster");
        Violation.unless(
                status.path("shards").valueStream().noneMatch(shard -> shard.has("leader")),
                "a shard went on without the operator: %s",
                status);
        Reply wrong = world.client().await("POST", "/v1/cluster/nodes/" + third + "/start-without", "");
        Violation.unless(wrong.status() == 409, "a running node was given up: %s", wrong);
        Reply reply = world.client().await("POST", "/v1/cluster/nodes/" + gone + "/start-without", "");
        Violation.unless(reply.isSuccess(), "the operator was refused: %s", reply);
    }

    private void expectService(String after) {
        OutageSteps.expectService(world, after, SERVING_MS);
    }

    @Override
    public void heal() {
        dead.start();
        // Where writes were lost, its folder has another history. The documented way on is an empty one.
        time.afterMs(SERVING_MS, () -> {
            if (lossy && dead.node().whyNotReady().contains("another history")) {
                dead.wipe();
                dead.start();
            }
        });
    }

    @Override
    public String unfinished() {
        return world.isReady() ? "" : "the node that was dead isn't ready";
    }
}

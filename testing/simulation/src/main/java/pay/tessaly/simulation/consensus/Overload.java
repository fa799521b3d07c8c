package pay.tessaly.simulation.consensus;

import java.util.ArrayDeque;
import java.util.List;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Every message costs CPU time, for good, and many checkout shards call one ledger shard. Then its nodes stall, or requests
 * cost far more for a while. Within 60 s the overload must have ended by itself: every shard has a leader, and requests
 * are as few as before. Meanwhile retries must not multiply them, and a mere backlog must depose no leader.
 */
public final class Overload implements Scenario {
    private static final long CALM_MS = 10_000;
    private static final long CAUSE_MS = 6000;
    private static final long OTHER_MESSAGE_US = 20;
    private static final int SECONDS_AVERAGED = 3;
    private static final int MAX_GROWTH = 3;

    private final World world;
    private final Timeline time;
    private final Shard ledger;
    private final ArrayDeque<Long> recentCounts = new ArrayDeque<>();
    private long requestUs;
    private long requests;
    private long calmPerS;
    private long peakPerS;

    public static Shape shape(Timeline time) {
        return new Shape(12, 0, 1, (int) time.between(50, 100), 1, 1 << 20, 86_400_000, CALM_MS + CAUSE_MS + 2000);
    }

    public Overload(World world) {
        this.world = world;
        time = world.time();
        ledger = world.placement().orElseThrow().shards(ShardKinds.LEDGER).getFirst();
        requestUs = time.between(500, 2000);
        world.machines().forEach(machine -> machine.chargeForMessages(this::costUs));
        countEachSecond();
        time.afterMs(CALM_MS, this::strike);
    }

    private long costUs(Message message) {
        if (message.type() != Message.Type.WRITE && message.type() != Message.Type.READ) {
            return OTHER_MESSAGE_US;
        }
        requests += message.target() == ledger.id() ? 1 : 0;
        return message.target() == Shard.DIRECTORY_ID ? OTHER_MESSAGE_US : requestUs;
    }

    private void countEachSecond() {
        recentCounts.add(requests);
        if (recentCounts.size() > SECONDS_AVERAGED + 1) {
            recentCounts.remove();
        }
        if (calmPerS > 0) {
            peakPerS = Math.max(peakPerS, requestsPerS());
        }
        time.afterMs(1000, this::countEachSecond);
    }

    private long requestsPerS() {
        return (recentCounts.getLast() - recentCounts.getFirst()) / SECONDS_AVERAGED;
    }

    private void strike() {
        calmPerS = requestsPerS();
        List<Machine> assignments = ledger.assignments().stream()
                .map(assignment -> world.machine(assignment.node()))
                .toList();
        switch (time.random().nextInt(3)) {
            case 0 ->
                stall(assignments.stream()
                        .filter(assignment -> assignment.leads(ledger.id()))
                        .toList());
            case 1 -> stall(assignments);
            default -> makeRequestsDear();
        }
    }

    private void stall(List<Machine> victims) {
        time.trace(() -> "FAULT " + victims + " stall");
        victims.forEach(victim -> time.afterMs(CAUSE_MS, victim.freeze()));
    }

    private void makeRequestsDear() {
        long usualUs = requestUs;
        long terms = Leaders.sumOfTerms(world);
        requestUs = time.between(10_000, 25_000);
        time.trace(() -> "FAULT a request costs " + requestUs + " us");
        time.afterMs(CAUSE_MS, () -> {
            requestUs = usualUs;
            Violation.unless(Leaders.sumOfTerms(world) == terms, "a backlog of requests has caused an election");
        });
    }

    @Override
    public String unfinished() {
        List<Integer> leaderless = Leaders.lacking(world);
        if (!leaderless.isEmpty()) {
            return "the shards " + leaderless + " have no leader, at " + requestsPerS() + " requests a second";
        }
        return 2 * requestsPerS() > 3 * calmPerS
                ? "the ledger gets " + requestsPerS() + " requests a second, from " + calmPerS
                : "";
    }

    @Override
    public void inspect() {
        time.count("requests a second to the ledger, when calm", calmPerS);
        time.count("requests a second to the ledger, at the peak", peakPerS);
        Violation.unless(
                peakPerS <= MAX_GROWTH * calmPerS, "retries turned %d requests a second into %d", calmPerS, peakPerS);
    }
}

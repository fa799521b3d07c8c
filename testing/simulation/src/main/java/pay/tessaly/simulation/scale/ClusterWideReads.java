package pay.tessaly.simulation.scale;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Once all is well, each request that concerns every shard answers in time, and its node calls only a few others. */
public record ClusterWideReads(World world, boolean thenWithoutAZone) implements Scenario {
    private static final long LIMIT_MS = 5000;

    /** Two heartbeats of a thousand nodes. A shard whose new leader a node has yet to hear of is read directly. */
    private static final long NEWS_MS = 4000;

    /** Its usual peers and the tree's branches. Some requests also call each ledger shard's leader. */
    private static final int MAX_PEERS = 40;

    @Override
    public void inspect() {
        Rest.await(world);
        readEach(target -> timed(world.anyMachine(), target));
        timed(world.anyMachine(), "/v1/events?limit=1000");
        timed(world.anyMachine(), "/v1/reconciliation");
        Violation.unless(world.time().passUntil(world::areLeadersInPlace, 60_000), "the leaders don't return");
        world.time().passMs(NEWS_MS);
        readEach(this::check);
        timed(world.anyMachine(), "/v1/events?limit=1000");
        Timeline time = world.time();
        long startMs = time.nowMs();
        for (long waitedMs = 0;
                check("/v1/reconciliation").body().path("lag_ms").asLong(Long.MAX_VALUE) > waitedMs;
                waitedMs = time.nowMs() - startMs) {
            Violation.unless(waitedMs < 30_000, "reconciliation doesn't reach the present");
            time.passMs(1000);
        }
        time.count("ms until reconciliation reached the present", time.nowMs() - startMs);
        long verifyMs = time.nowMs();
        Reply verified = askToVerify();
        while (verified.status() == 202) {
            Violation.unless(time.nowMs() - verifyMs < 30_000, "verify doesn't finish");
            time.passMs(250);
            verified = askToVerify();
        }
        Violation.unless(verified.body().path("status").asString("").equals("passed"), "verify fails: %s", verified);
        time.count("ms until verify passed", time.nowMs() - verifyMs);
        if (thenWithoutAZone) {
            checkWithoutAZone();
        }
    }

    private static void readEach(Function<String, Reply> read) {
        String now = read.apply("/v1/events?after=now").body().path("next").asString();
        var _ = read.apply("/v1/events?after=" + now);
        for (String target :
                List.of("/v1/cluster", "/v1/journal?limit=10000", "/v1/reconciliation/breaks", "/v1/late-facts")) {
            var _ = read.apply(target);
        }
    }

    /** Its nodes are still taken for leaders, so whole branches of a survey's tree are lost. */
    private void checkWithoutAZone() {
        Machine asked = world.anyMachine();
        Placement placement = world.placement().orElseThrow();
        String lost = placement.members().stream()
                .map(Member::zone)
                .filter(zone -> !zone.equals(asked.node().self().zone()))
                .findFirst()
                .orElseThrow();
        placement.members().stream()
                .filter(member -> member.zone().equals(lost))
                .forEach(member -> world.machine(member.name()).cutPower());
        world.time().passMs(1000);
        timed(asked, "/v1/events?limit=10");
        timed(asked, "/v1/reconciliation/breaks?limit=10");
    }

    private Reply askToVerify() {
        return world.client().await("PUT", "/v1/verifications/all", "");
    }

    private Reply check(String target) {
        Machine machine = world.anyMachine();
        while (world.placement().orElseThrow().shard(0).involves(machine.name())) {
            machine = world.anyMachine();
        }
        Traffic traffic = new Traffic(world);
        Reply reply = timed(machine, target);
        long peers = traffic.of(machine).peers();
        int ledgers = target.startsWith("/v1/journal") || target.equals("/v1/reconciliation")
                ? world.placement().orElseThrow().shards(ShardKinds.LEDGER).size()
                : 0;
        Violation.unless(peers <= MAX_PEERS + ledgers, "for %s, one node called %d others", name(target), peers);
        most("nodes called for " + name(target), peers);
        return reply;
    }

    private Reply timed(Machine machine, String target) {
        List<Reply> replies = new ArrayList<>();
        long startMs = world.time().nowMs();
        world.client().call(machine, "GET", target, "", reply -> {
            most("ms for " + name(target), world.time().nowMs() - startMs);
            replies.add(reply);
        });
        Violation.unless(
                world.time().passUntil(() -> !replies.isEmpty(), LIMIT_MS)
                        && replies.getFirst().isSuccess(),
                "%s failed or took too long: %s",
                name(target),
                replies);
        return replies.getFirst();
    }

    private void most(String what, long value) {
        world.time().counts().merge(what, value, Math::max);
    }

    private static String name(String target) {
        return target.replaceFirst("after=(?!now).*", "after=CURSOR");
    }
}

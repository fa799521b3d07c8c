package pay.tessaly.cluster.directory;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.health.HealthReport;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Change;
import pay.tessaly.cluster.placement.ClusterLevel;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.plan.Health;
import pay.tessaly.cluster.plan.Planner;
import pay.tessaly.cluster.plan.SplitPlanner;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.route.Silences;
import pay.tessaly.cluster.statemachine.Decision;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.LeaderRole;

/** The directory's leader: it hears the nodes' heartbeats, and decides the next placement. */
final class Supervisor implements LeaderRole {
    private static final int ROUNDS_PER_HEARTBEAT = 3;
    private static final String YET_TO_HEAR = "the directory has yet to hear from the nodes";

    private final Loop loop;
    private final Silences silences;
    private final Directory directory;
    private final Leader leader;
    private final Roster roster;
    private final List<SplitPlanner.Kind> splittable;
    private final LeaderNews leaders = new LeaderNews();
    private long plannedVersion = -1;
    private long proposedVersion;
    private long nextRoundMs;

    Supervisor(Loop loop, Silences silences, Directory directory, Leader leader, List<SplitPlanner.Kind> splittable) {
        this.splittable = splittable;
        this.loop = loop;
        this.silences = silences;
        this.directory = directory;
        this.leader = leader;
        roster = new Roster(loop, directory::placement);
        nextRoundMs = loop.nowMs();
    }

    @Override
    public Decision admit(Decoder command) {
        Answer refusal = refusal(DirectoryCommand.read(command.fork()));
        RuntimeException failure = refusal == null ? directory.rehearse(command) : null;
        return Decision.commitUnless(
                failure == null ? refusal : Answer.unavailable("the directory can't apply this change: " + failure));
    }

    private @Nullable Answer refusal(DirectoryCommand asked) {
        if (!directory.placement().isFounded()) {
            return Answer.unavailable("the cluster is being founded");
        }
        if (directory.forgotten() != null) {
            return Answer.unavailable("the directory is taking back what it lost");
        }
        DirectoryCommand order = asked instanceof DirectoryCommand.Fenced fenced ? fenced.order() : asked;
        return order instanceof DirectoryCommand.SetState change && change.state() != Member.State.ACTIVE
                ? refusalToEmpty(change.node(), asked)
                : null;
    }

    /** The directory counts the members when it applies the command, but only its leader knows which are dead. One that is only silent may be restarting. */
    private @Nullable Answer refusalToEmpty(String name, DirectoryCommand asked) {
        Placement now = directory.placement();
        Member node = now.member(name);
        if (node == null || (roster.isComplete() && !roster.of(name).isAlive())) {
            return null;
        }
        for (String kind : now.kinds()) {
            List<Member> left = now.members().stream()
                    .filter(member -> member.mayHost(kind) && !member.equals(node))
                    .toList();
            List<String> down =
                    left.stream().filter(this::isDead).map(Member::name).toList();
            int replicas = now.shards(kind).getFirst().replicas();
            if (node.mayHost(kind) && left.size() >= replicas && left.size() - down.size() < replicas) {
                if (!roster.isComplete()) {
                    return Answer.unavailable(YET_TO_HEAR);
                }
                return Answer.ok(out -> asked.beginAnswer(out)
                        .text("fewer than " + Shard.inWords(replicas)
                                + " running nodes would be left for the " + kind + " shards; start "
                                + String.join(", ", down)
                                + " again, or add a node first"));
            }
        }
        return null;
    }

    private boolean isDead(Member node) {
        return roster.of(node.name()) == Health.Presence.DEAD
                || (!roster.hasHeard(node.name())
                        && silences.isUnheardSince(node.address(), loop.nowMs() - Roster.DEAD_MS));
    }

    @Override
    public void read(Decoder query, Consumer<Answer> reply) {
        reply.accept(
                switch (DirectoryQuery.read(query)) {
                    case DirectoryQuery.Heartbeat heartbeat -> answer(heartbeat);
                    case DirectoryQuery.Status() ->
                        hasHeardAll() ? Answer.ok(status()) : Answer.unavailable(YET_TO_HEAR);
                });
    }

    private Answer answer(DirectoryQuery.Heartbeat heartbeat) {
        if (!isShutOut(heartbeat) && !roster.hear(heartbeat)) {
            return Answer.ok(new HeartbeatAnswer.NameTaken());
        }
        byte[] news = leaders.since(heartbeat.leadersDigest());
        return Answer.ok(out ->
                out.raw(news, 0, news.length).number(directory.placement().version()));
    }

    /**
     * A node that was removed and forgotten stays out until it is started on an empty folder. A newcomer under the name of one that is
     * still listed goes unheard, so that the name falls silent and is forgotten. Admitting it at once would let in the removed node
     * itself, by a late copy of its first heartbeat.
     */
    private boolean isShutOut(DirectoryQuery.Heartbeat heartbeat) {
        Placement now = directory.placement();
        Member listed = now.member(heartbeat.member().name());
        return listed == null ? !heartbeat.mayJoin() : heartbeat.mayJoin() && hasLeft(listed, now.shards());
    }

    /** A new leader mustn't take a node for silent only because it hasn't heard from it yet. */
    private boolean hasHeardAll() {
        return roster.isComplete()
                || directory.placement().members().stream()
                        .allMatch(node -> roster.of(node.name()).isAlive());
    }

    private ClusterStatus status() {
        Map<String, List<ReplicaStatus>> alive = new LinkedHashMap<>();
        Map<String, HealthReport> health = new LinkedHashMap<>();
        roster.alive().forEach(last -> {
            alive.put(last.member().name(), last.replicas());
            health.put(last.member().name(), healthOf(last));
        });
        return new ClusterStatus(directory.placement(), alive, health);
    }

    /** No node can make the check of its own name. */
    private HealthReport healthOf(DirectoryQuery.Heartbeat last) {
        List<HealthReport.Failure> failures = new ArrayList<>(last.health().failures());
        for (String address : roster.namesakesOf(last.member().name())) {
            failures.add(new HealthReport.Failure(
                    HealthReport.NAME_CHECK,
                    address.equals(Sighting.SAME_ADDRESS)
                            ? "two processes hold this name, both at "
                                    + last.member().address() + "; stop the old one"
                            : "two processes hold this name, at %s and %s; stop the second"
                                    .formatted(last.member().address(), address)));
        }
        return new HealthReport(last.health().impaired(), failures);
    }

    @Override
    public void tick() {
        if (loop.nowMs() < nextRoundMs || !leader.holdsLease()) {
            return;
        }
        nextRoundMs = loop.nowMs() + roster.periodMs() / ROUNDS_PER_HEARTBEAT;
        roster.refresh();
        Placement forgotten = directory.forgotten();
        if (forgotten != null) {
            leader.propose(new DirectoryCommand.Replace(forgotten));
            return;
        }
        Placement now = directory.placement();
        // All that follows depends only on these two, so a cluster at rest isn't planned again.
        if (!roster.takeNews() && now.version() == plannedVersion) {
            return;
        }
        plannedVersion = now.version();
        var leading = HeartbeatAnswer.Leading.of(status().leaders());
        boolean allLed = !leading.replicaIds().contains(Shard.NO_REPLICA_ID);
        if (allLed || roster.isComplete()) {
            leaders.publish(leading);
        }
        if (proposedVersion <= now.version()) {
            boolean mayPlan = now.isFounded() && hasHeardAll();
            List<Shard> shards = mayPlan ? Planner.plan(now, roster) : now.shards();
            Placement next = now.next(now.isFounded() || allLed, members(now, shards), shards);
            next = mayPlan ? SplitPlanner.plan(next, roster, splittable) : next;
            next = SettingsReach.notingAdrift(now, next, name -> roster.of(name).isAlive());
            propose(now, next.at(nextLevel(next)));
        }
    }

    /** A member that is down holds the level, since it may return with its old build. It can't hold it below the floor. */
    private ClusterLevel nextLevel(Placement next) {
        List<Build> heard = next.members().stream()
                .flatMap(member -> roster.buildOf(member.name()).stream())
                .toList();
        return heard.stream()
                .reduce(Build::and)
                .map(all -> heard.size() == next.members().size() ? all : all.atFloor())
                .map(all -> next.level().next(all.supports(), all.requires()))
                .orElse(next.level());
    }

    private Collection<Member> members(Placement now, List<Shard> shards) {
        Map<String, Member> members = new HashMap<>();
        for (Member member : now.members()) {
            if (!mayForget(member, shards)) {
                members.put(member.name(), member);
            }
        }
        roster.alive()
                .filter(last -> !isShutOut(last))
                .filter(last -> last.build().supports().atLeast(now.level().required()))
                .map(DirectoryQuery.Heartbeat::member)
                .forEach(heard -> members.merge(heard.name(), heard, (known, _) -> heard.with(known.state())));
        return members.values();
    }

    /** A removed node stays listed while it runs, so that the operator sees that it has yet to be stopped. */
    private boolean mayForget(Member member, List<Shard> shards) {
        return roster.isComplete() && !roster.of(member.name()).isAlive() && hasLeft(member, shards);
    }

    private static boolean hasLeft(Member member, List<Shard> shards) {
        return member.state() == Member.State.REMOVED
                && shards.stream().noneMatch(shard -> shard.involves(member.name()));
    }

    private void propose(Placement now, Placement next) {
        Change change = Change.between(now, next);
        if (next.isFounded() != now.isFounded()
                || !change.members().isEmpty()
                || !change.forgotten().isEmpty()
                || !change.settings().isEmpty()
                || !change.shards().isEmpty()) {
            proposedVersion = next.version();
            leader.propose(now.isFounded() ? new DirectoryCommand.Amend(change) : new DirectoryCommand.Replace(next));
        }
    }

    @Override
    public void end() {}
}

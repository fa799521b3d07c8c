package pay.tessaly.cluster.directory;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.service.Leader;
import pay.tessaly.cluster.service.Tenure;

/** The directory's leader: it hears the nodes' heartbeats, and decides the next placement. */
final class Supervisor implements Tenure {
    private static final long SILENT_MS = 3000;

    private record Heard(DirectoryQuery.Heartbeat heartbeat, long atMs) {}

    private final Loop loop;
    private final Directory directory;
    private final Leader leader;
    private final long startedMs;
    private final Map<String, Heard> heard = new TreeMap<>();
    private Answer leaders = Answer.unavailable("the directory has yet to hear from the nodes");
    private long proposedVersion;

    Supervisor(Loop loop, Directory directory, Leader leader) {
        this.loop = loop;
        this.directory = directory;
        this.leader = leader;
        startedMs = loop.nowMs();
    }

    @Override
    public @Nullable Answer refusal(Decoder command) {
        return directory.placement().isFounded() ? null : Answer.unavailable("the cluster is being founded");
    }

    @Override
    public void read(Decoder query, Consumer<Answer> reply) {
        switch (DirectoryQuery.read(query)) {
            case DirectoryQuery.Heartbeat heartbeat -> {
                heard.put(heartbeat.member().name(), new Heard(heartbeat, loop.nowMs()));
                reply.accept(leaders);
            }
            case DirectoryQuery.Status() -> reply.accept(Answer.ok(status()));
        }
    }

    private ClusterStatus status() {
        Map<String, List<ReplicaStatus>> alive = new TreeMap<>();
        heard.forEach((name, last) -> alive.put(name, last.heartbeat.replicas()));
        return new ClusterStatus(directory.placement(), alive);
    }

    @Override
    public void tick() {
        heard.values().removeIf(last -> loop.nowMs() - last.atMs > SILENT_MS);
        Placement placement = directory.placement();
        List<Integer> slots = Arrays.stream(status().leaders()).boxed().toList();
        boolean allLed = !slots.contains(Shard.NO_SLOT);
        // A new leader mustn't report shards as leaderless only because it hasn't heard from their nodes yet.
        if (allLed || loop.nowMs() - startedMs > SILENT_MS) {
            leaders = Answer.ok(out -> out.list(slots, (slot, to) -> to.number(slot + 1)));
        }
        Map<String, Member> members = new LinkedHashMap<>();
        placement.members().forEach(member -> members.put(member.name(), member));
        heard.values()
                .forEach(last -> members.merge(
                        last.heartbeat.member().name(),
                        last.heartbeat.member(),
                        (known, now) -> now.with(known.state())));
        boolean founded = placement.isFounded() || allLed;
        boolean changed = founded != placement.isFounded()
                || !List.copyOf(members.values()).equals(List.copyOf(placement.members()));
        if (changed && proposedVersion <= placement.version()) {
            proposedVersion = placement.version() + 1;
            leader.propose(new DirectoryCommand.Replace(placement.next(founded, members.values(), placement.shards())));
        }
    }

    @Override
    public void end() {}
}

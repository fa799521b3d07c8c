package pay.tessaly.cluster.directory;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.placement.Change;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.plan.SplitPlanner;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.LeaderRole;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.statemachine.StateMachine;

/** The directory's state machine. Its state is the placement. */
public final class Directory implements StateMachine {
    /** Far more than are made in the time for which a copy can be held up. */
    private static final int REMEMBERED_CHANGES = 4096;

    private final LinkedHashSet<Long> recentChanges = new LinkedHashSet<>();
    private final Fences fences = new Fences();
    private final Reactor reactor;
    private final Consumer<Placement> onChange;
    private final List<SplitPlanner.Kind> splittable;
    private @Nullable Placement committed;

    public Directory(Reactor reactor, List<SplitPlanner.Kind> splittable, Consumer<Placement> onChange) {
        this.splittable = splittable;
        this.reactor = reactor;
        this.onChange = onChange;
    }

    @Override
    public void apply(Decoder command, long timeMs, @Nullable Encoder result) {
        apply(DirectoryCommand.read(command), result);
    }

    private void apply(DirectoryCommand command, @Nullable Encoder result) {
        switch (command) {
            case DirectoryCommand.Fenced fenced -> applyUnlessLate(fenced, result);
            case DirectoryCommand.Replace(Placement next) -> {
                if (committed == null || next.version() > committed.version()) {
                    adopt(next);
                }
            }
            case DirectoryCommand.Configure(long id, String name, String value) -> {
                if (!recentChanges.contains(id)) {
                    remember(id);
                    adopt(requireNonNull(committed).configured(name, value));
                }
                if (result != null) {
                    result.number(placement().version());
                }
            }
            case DirectoryCommand.Revise(
                    long id,
                    String prefix,
                    Map<String, String> read,
                    Map<String, String> changes) -> {
                if (!recentChanges.contains(id)
                        && requireNonNull(committed).settingsUnder(prefix).equals(read)) {
                    remember(id);
                    adopt(committed.configured(changes));
                }
                if (result != null) {
                    result.number(placement().version()).flag(recentChanges.contains(id));
                }
            }
            case DirectoryCommand.Amend(Change change) -> {
                if (change.fromVersion() == requireNonNull(committed).version()) {
                    adopt(change.applyTo(committed));
                }
            }
            case DirectoryCommand.SetState(long id, String node, Member.State state, Map<String, String> settings) -> {
                String obstacle =
                        recentChanges.contains(id) ? "" : setState(requireNonNull(committed), node, state, settings);
                if (obstacle.isEmpty()) {
                    remember(id);
                }
                if (result != null) {
                    result.text(obstacle);
                }
            }
        }
    }

    private void applyUnlessLate(DirectoryCommand.Fenced fenced, @Nullable Encoder result) {
        long before = requireNonNull(committed).version();
        boolean isNew = !recentChanges.contains(fenced.order().id());
        if (isNew && fences.stop(fenced)) {
            if (result != null) {
                result.flag(true).number(before);
            }
            return;
        }
        apply(fenced.order(), result == null ? null : fenced.beginAnswer(result));
        if (isNew && recentChanges.contains(fenced.order().id())) {
            Placement now = requireNonNull(committed);
            // An order that changed nothing must stop older ones too, so it needs a version of its own.
            if (now.version() == before) {
                adopt(now.configured(Map.of()));
            }
            fences.raise(fenced.subjects(), placement().version());
        }
    }

    /** Applies the command to a copy. Returns why that failed, or null. Once committed, it would halt every replica. */
    @Nullable
    RuntimeException rehearse(Decoder command) {
        Directory copy = new Directory(reactor, splittable, next -> Placement.read(new Decoder(next.toBytes())));
        copy.committed = placement();
        try {
            copy.apply(command, 0, null);
            return null;
        } catch (RuntimeException failure) {
            return failure;
        }
    }

    private void remember(long id) {
        recentChanges.add(id);
        if (recentChanges.size() > REMEMBERED_CHANGES) {
            recentChanges.removeFirst();
        }
    }

    private String setState(Placement now, String name, Member.State state, Map<String, String> settings) {
        Member node = now.member(name);
        if (node == null || node.state() == state) {
            return node == null && state != Member.State.REMOVED ? "the cluster has no such node" : "";
        }
        List<Member> members = now.members().stream()
                .map(member -> member.equals(node) ? node.with(state) : member)
                .toList();
        for (String kind : now.kinds()) {
            int replicas = now.shards(kind).getFirst().replicas();
            if (node.mayHost(kind)
                    && members.stream().filter(member -> member.mayHost(kind)).count() < replicas) {
                return "fewer than " + Shard.inWords(replicas) + " nodes would be left for the " + kind
                        + " shards, and `tpay init` fixed that number of replicas for good; add a node first";
            }
        }
        adopt(now.next(true, members, now.shards()));
        if (!settings.isEmpty()) {
            adopt(placement().configured(settings));
        }
        return "";
    }

    private void adopt(Placement next) {
        committed = next;
        onChange.accept(next);
    }

    /** Until its first command, that is the placement that the cluster was founded with. */
    Placement placement() {
        return committed == null ? reactor.view().placement() : committed;
    }

    /**
     * The newest placement that this node has, if the directory lacks it. For a leader that means an accepted loss. The nodes
     * would ignore all that it decided until its versions had passed theirs.
     */
    @Nullable
    Placement forgotten() {
        Placement known = reactor.view().settings().newest();
        if (known == null || !known.isFounded()) {
            return null;
        }
        boolean isAhead = committed == null || known.version() > committed.version();
        return isAhead ? known : null;
    }

    @Override
    public void write(Encoder out) {
        if (committed != null) {
            committed.write(out);
            out.list(recentChanges, (id, to) -> to.number(id));
            fences.write(out);
        }
    }

    /** For a cluster that takes another's place. It can't know what that one's operators last said, so every call dated by it is late. */
    static byte[] imageOf(Placement placement) {
        Encoder image = new Encoder();
        placement.write(image);
        Fences.ofAllSubjects(placement.version()).write(image.list(List.<Long>of(), (id, to) -> to.number(id)));
        return image.toBytes();
    }

    @Override
    public void load(Decoder image) {
        adopt(Placement.read(image));
        recentChanges.addAll(image.list(Decoder::number));
        fences.load(image);
    }

    @Override
    public LeaderRole lead(Leader leader) {
        return new Supervisor(reactor.loop(), reactor.view().silences(), this, leader, splittable);
    }
}

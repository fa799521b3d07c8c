package pay.tessaly.simulation.parts;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.LeaderRole;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.engine.part.ShardMachine;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.part.ShardState;
import pay.tessaly.node.ShardStates;
import pay.tessaly.simulation.parts.Passages.Event;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Violation;

/**
 * Watches every replica's state machine, and compares its parts before and after whatever happens to them.
 *
 * <p>It also gives each command to a twin that has just been loaded from the replica's image. State that is missing from an
 * image therefore shows as soon as any command depends on it, and not only if a real restart comes at the right moment.
 */
final class Witness {
    private record Origin(Set<String> nodes, long cluster, Contents contents) {}

    private final Passages passages;
    private final SplitCheck splits = new SplitCheck();
    private final Map<String, Origin> images = new HashMap<>();

    /** By checkout shard, how to propose as its latest leader. */
    private final Map<Integer, BiConsumer<PartTag, Encodable>> proposers = new TreeMap<>();

    Witness(Passages passages) {
        this.passages = passages;
    }

    /** From the machine's next start. */
    void watch(Machine machine) {
        machine.wrapStateMachines(factory -> (reactor, shard, history) -> {
            StateMachine real = factory.create(reactor, shard, history);
            return real instanceof ShardMachine parts
                    ? new Watched(machine.name(), reactor, shard, history, parts)
                    : real;
        });
    }

    /** Has the leader of each checkout shard that has this part propose a command, which no caller could send. */
    void propose(PartTag tag, Encodable command) {
        proposers.values().forEach(proposer -> proposer.accept(tag, command));
    }

    private final class Watched implements StateMachine {
        private final String node;
        private final Reactor reactor;
        private final Shard shard;
        private final ShardHistory history;
        private final ShardMachine real;
        private final ShardState state;
        private boolean hasLed;
        private @Nullable Contents afterLastCommand;

        Watched(String node, Reactor reactor, Shard shard, ShardHistory history, ShardMachine real) {
            this.node = node;
            this.reactor = reactor;
            this.shard = shard;
            this.history = history;
            this.real = real;
            state = real.state();
        }

        /** Every replica gets the same commands, so it is enough to examine the leader, which also gets the queries. */
        @Override
        public void apply(Decoder command, long timeMs, @Nullable Encoder result) {
            if (FeatureLevel.isMarkNext(command) || isSplit(command.fork()) || hasLed) {
                examine(command, timeMs, result == null ? new Encoder() : result);
            } else {
                real.apply(command, timeMs, result);
            }
        }

        private static boolean isSplit(Decoder command) {
            return command.skipIf(PartTag.SPLITS.number());
        }

        private void examine(Decoder command, long timeMs, Encoder result) {
            Contents before = Contents.of(state);
            if (afterLastCommand != null) {
                afterLastCommand.requireSame(
                        before, "between two commands: a query, a screen or a duty has changed it");
            }
            FeatureLevel level = state.level();
            int lastHeir = state.ownership().lastHeir();
            boolean wasFilling = state.ownership().isFilling();

            Contents after = applyBesideTwin(command, timeMs, before, result);
            afterLastCommand = hasLed ? after : null;

            if (state.level() != level) {
                before.requireKept(_ -> true, after, "", "in an upgrade");
                passages.note(Event.UPGRADE, shard.kind(), level, before);
            } else if (state.ownership().lastHeir() != lastHeir) {
                splits.given(before, state, history);
                passages.note(Event.SPLIT, shard.kind(), level, before);
            } else if (wasFilling && !state.ownership().isFilling()) {
                splits.taken(shard.id(), state, history);
            }
        }

        private Contents applyBesideTwin(Decoder command, long timeMs, Contents before, Encoder result) {
            long end = history.end();
            ShardHistory scratch = new ScratchHistory(history);
            ShardState twin = ShardStates.create(placement(), shard, scratch);
            twin.load(new Decoder(state.toBytes()));
            before.requireSame(Contents.of(twin), "once it is loaded from its image");
            Encoder twinsReply = new Encoder();
            twin.apply(command.fork(), timeMs).writeReply(twinsReply);
            Contents twins = Contents.of(twin);
            List<Contents.Stored> twinsRecords = Contents.Stored.from(end, scratch);

            real.apply(command, timeMs, result);
            Contents after = Contents.of(state);
            after.requireSame(twins, "after a command, if it was restarted just before");
            Violation.unless(
                    Arrays.equals(result.toBytes(), twinsReply.toBytes())
                            && Contents.Stored.from(end, history).equals(twinsRecords),
                    "shard %d gives a command another reply or other records, if it was restarted just before",
                    shard.id());
            return after;
        }

        @Override
        public void write(Encoder out) {
            int start = out.size();
            real.write(out);
            images.computeIfAbsent(
                            Contents.text(Arrays.copyOfRange(out.array(), start, out.size())),
                            _ -> new Origin(new HashSet<>(), placement().clusterId(), Contents.of(state)))
                    .nodes
                    .add(node);
        }

        @Override
        public void load(Decoder image) {
            Origin origin = images.get(Contents.text(image.fork().rest()));
            real.load(image);
            // Only an image from before the watch began has none.
            if (origin != null) {
                Event event = origin.cluster != placement().clusterId()
                        ? Event.RESTORE
                        : origin.nodes.contains(node) ? Event.RESTART : Event.MOVE;
                origin.contents.requireSame(Contents.of(state), "after " + event);
                passages.note(event, shard.kind(), state.level(), origin.contents);
            }
        }

        @Override
        public LeaderRole lead(Leader leader) {
            hasLed = true;
            if (shard.kind().equals(ShardKinds.CHECKOUT)) {
                proposers.put(
                        shard.id(),
                        (tag, command) -> reactor.loop()
                                .execute(() -> leader.ifLeading(() -> {
                                    if (state.level().atLeast(tag.since())) {
                                        leader.propose(command);
                                    }
                                })));
            }
            return real.lead(leader);
        }

        private Placement placement() {
            return reactor.view().placement();
        }
    }
}

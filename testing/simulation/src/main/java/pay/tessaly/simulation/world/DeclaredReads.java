package pay.tessaly.simulation.world;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.LeaderRole;
import pay.tessaly.cluster.statemachine.StateMachine;

/**
 * Watches one replica's state machine in every suite, with or without an archive. No command may read a record that the machine had let
 * go five seconds before, unless the leader has enclosed it. On a real disk that read would stop the shard until the store answers.
 *
 * <p>On about half of the replicas, a command that asks for such a record {@linkplain ShardHistory#readIfAtHand only if it is at hand}
 * doesn't get it. So the replicas disagree if that makes a difference.
 */
public final class DeclaredReads implements StateMachine {
    /** A replica waits so long between taking a rule and using it, for the commands that were admitted earlier. */
    private static final long COMMIT_MS = 5000;

    /** A leader that was frozen applies the commands that it had admitted in so many batches, however much time has passed. */
    private static final int COMMIT_BATCHES = 3;

    private static final long RULE_EVERY_MS = 1000;

    /** About what it takes to find a record and to unpack it, and to pass one in a scan. */
    private static final long LOOK_UP_US = 5;

    private static final long SCAN_US = 1;

    private static final int CALLERS_SHOWN = 8;

    private record Rule(ShardHistory.Evictable evictable, long end, long takenMs, long batch) {}

    private final Timeline time;
    private final String name;
    private final LongConsumer visit;
    private final ShardHistory history;
    private final boolean hides;
    private final StateMachine real;
    private final ArrayDeque<Rule> waiting = new ArrayDeque<>();
    private @Nullable Rule inForce;
    private long lastMs;
    private long batches;

    /** Where the history ended before the command that is being applied, or 0 between commands. */
    private long commandStart;

    private DeclaredReads(
            Timeline time,
            String name,
            LongConsumer visit,
            ShardHistory history,
            Function<ShardHistory, StateMachine> factory) {
        this.time = time;
        this.name = name;
        this.visit = visit;
        this.history = history;
        hides = name.hashCode() % 2 == 0;
        real = factory.apply(new Watched());
    }

    /** @param visit is told what each record that the machine reads would cost, in microseconds */
    static StateMachine.Factory around(Timeline time, String node, LongConsumer visit, StateMachine.Factory factory) {
        return (reactor, shard, history) -> new DeclaredReads(
                time,
                "shard " + shard.id() + " on " + node,
                visit,
                history,
                watched -> factory.create(reactor, shard, watched));
    }

    public static StateMachine unwrap(StateMachine machine) {
        return machine instanceof DeclaredReads watcher ? watcher.real : machine;
    }

    @Override
    public void apply(Decoder command, long timeMs, @Nullable Encoder result) {
        if (timeMs != lastMs) {
            startBatch(timeMs);
        }
        commandStart = history.end();
        try {
            real.apply(command, timeMs, result);
        } finally {
            commandStart = 0;
        }
    }

    private void startBatch(long timeMs) {
        batches++;
        while (!waiting.isEmpty()
                && timeMs - waiting.element().takenMs >= COMMIT_MS
                && batches - waiting.element().batch >= COMMIT_BATCHES) {
            inForce = waiting.remove();
        }
        if (waiting.isEmpty() || timeMs - waiting.getLast().takenMs >= RULE_EVERY_MS) {
            ShardHistory.Evictable rule = real.evictable();
            if (rule != null) {
                waiting.add(new Rule(rule, Math.min(history.end(), rule.pinnedFrom()), timeMs, batches));
            }
        }
        lastMs = timeMs;
    }

    private boolean mayBeGone(ShardHistory.Item item) {
        return commandStart != 0
                && inForce != null
                && item.position() < inForce.end
                && (item.local() == null || inForce.evictable.test(item.fork(), key -> hasOther(item, key)));
    }

    private boolean hasOther(ShardHistory.Item item, String key) {
        ShardHistory.Item later = history.find(key, key.equals(item.key()) ? item.next() : 0);
        return later != null && later.position() < commandStart;
    }

    private void refuse(ShardHistory.Item item) {
        List<String> callers = StackWalker.getInstance()
                .walk(frames -> frames.filter(frame -> !frame.getClassName().startsWith(DeclaredReads.class.getName()))
                        .limit(CALLERS_SHOWN)
                        .map(frame -> frame.getFileName() + ':' + frame.getLineNumber())
                        .toList());
        time.fail(
                "a command of %s reads a record that may have left the disk: kind %d, key '%s', in %s"
                        .formatted(name, item.kind(), item.key(), callers),
                null);
    }

    /** The history as the machine sees it. */
    private final class Watched implements ShardHistory {
        private @Nullable Item checked(@Nullable Item item) {
            visit.accept(LOOK_UP_US);
            if (item != null && mayBeGone(item)) {
                refuse(item);
            }
            return item;
        }

        @Override
        public @Nullable Item find(String key) {
            return checked(history.find(key));
        }

        @Override
        public @Nullable Item find(String key, long since) {
            return checked(history.find(key, since));
        }

        @Override
        public Item read(long position) {
            Item item = history.read(position);
            checked(item);
            return item;
        }

        @Override
        public @Nullable Item readIfAtHand(long position) {
            Item item = history.readIfAtHand(position);
            return item != null && hides && mayBeGone(item) ? null : item;
        }

        /** A scan needs whole segments. */
        @Override
        public boolean scan(long from, Predicate<Item> visitor) {
            return history.scan(from, item -> {
                visit.accept(SCAN_US);
                if (commandStart != 0 && inForce != null && item.position() < inForce.end) {
                    refuse(item);
                }
                return visitor.test(item);
            });
        }

        @Override
        public long append(int kind, String key, Encodable value) {
            return history.append(kind, key, value);
        }

        @Override
        public void prefetch(String key) {
            history.prefetch(key);
        }

        @Override
        public long end() {
            return history.end();
        }
    }

    @Override
    public void load(Decoder image) {
        real.load(image);
    }

    @Override
    public void write(Encoder out) {
        real.write(out);
    }

    @Override
    public void tick() {
        real.tick();
    }

    @Override
    public ShardHistory.@Nullable Evictable evictable() {
        return real.evictable();
    }

    @Override
    public void replace(StateMachine original) {
        real.replace(unwrap(original));
    }

    @Override
    public LeaderRole lead(Leader leader) {
        return real.lead(leader);
    }
}

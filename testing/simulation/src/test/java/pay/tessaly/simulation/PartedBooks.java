package pay.tessaly.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.LeaderRole;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.simulation.world.InjectedBug;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** A cluster in which chosen replicas apply some commands wrongly, and do so again at each replay. */
final class PartedBooks {
    static final int SALES = 6;
    static final long AMOUNT = 1000;

    enum Mistake {
        /** As a ledger of 0.7.0 did whose outline lacked the sale. */
        MISSES_SALES,
        /** The record keeps its length. */
        FLIPS_A_CHECKOUTS_BIT,
        /** The same, but not at a replay. The log is long enough for no checkpoint to come first. */
        FLIPS_IT_ONCE
    }

    final Timeline time;
    final World world;

    /** Its replicas fail to load their checkpoints. */
    @Nullable
    Machine unloadable;

    private final Mistake mistake;
    private List<Machine> wrong = List.of();
    private long wrongFromMs = Long.MAX_VALUE;
    private long wrongUntilMs = Long.MAX_VALUE;
    private int orders;

    PartedBooks(long seed, FeatureLevel build, int replicas, Mistake mistake) {
        this.mistake = mistake;
        time = new Timeline(seed, null);
        Shape shape = Shape.small(time)
                .withNodes(replicas, 0)
                .withReplicas(replicas, replicas)
                .withShards(1, 1);
        world = new World(time, mistake == Mistake.FLIPS_IT_ONCE ? shape.withLogSegmentBytes(1 << 20) : shape, build);
        world.found();
        for (Machine machine : world.machines()) {
            machine.wrapStateMachines(factory -> (reactor, shard, history) -> {
                Erring erring = new Erring(machine, history);
                erring.real = factory.create(reactor, shard, erring.new Seen());
                return erring;
            });
        }
        restartAll();
        awaitWhole();
        for (int sale = 0; sale < SALES; sale++) {
            sell("ann", true);
        }
        assertThat(time.passUntil(world::areLeadersInPlace, 30_000)).isTrue();
    }

    Shard shard(String kind) {
        return world.placement().orElseThrow().shards(kind).getFirst();
    }

    /** The ledger's preferred leader comes first. */
    List<Machine> ledgerHosts() {
        Shard ledger = shard(ShardKinds.LEDGER);
        return world.succession(ledger);
    }

    void sell(String seller, boolean isDeferred) {
        Reply reply = world.client().await("PUT", "/v1/checkouts/c" + orders++ + "?wait=5", order(seller, isDeferred));
        assertThat(reply.isSuccess()).as("%s", reply).isTrue();
    }

    void sellAndRelease(String seller) {
        String checkout = "c" + orders;
        sell(seller, true);
        Reply reply = world.client().await("POST", "/v1/checkouts/" + checkout + "/legs/" + seller + "/release", "");
        assertThat(reply.isSuccess()).as("%s", reply).isTrue();
    }

    private static String order(String seller, boolean isDeferred) {
        return """
                {"shopper": "u", "currency": "USD", "payment_method": "tok_ok",
                 "legs": [{"seller": "%s", "amount": %d, "payable_on_release": %s}]}""".formatted(seller, AMOUNT, isDeferred);
    }

    /** These machines err in whatever the work commits. */
    void whileWrong(List<Machine> machines, Runnable work) {
        time.passMs(100);
        wrong = machines;
        wrongFromMs = Timeline.EPOCH_MS + time.nowMs() - 50;
        work.run();
        wrongUntilMs = Timeline.EPOCH_MS + time.nowMs() + 50;
        time.passMs(100);
    }

    /** Sends each call once, since a wrong leader doesn't find the legs. */
    void releaseAll() {
        for (int sale = 0; sale < SALES; sale++) {
            world.client().call("POST", "/v1/checkouts/c" + sale + "/legs/ann/release", "", _ -> {});
        }
        time.passMs(100);
    }

    long payable() {
        return world.client()
                .get("/v1/accounts/seller:ann:payable?currency=USD")
                .path("balance")
                .asLong();
    }

    Reply verify(String id) {
        long endMs = time.nowMs() + 30_000;
        Reply result;
        do {
            time.passMs(200);
            result = world.client().await("PUT", "/v1/verifications/" + id, "{}");
        } while (result.status() == 202 && time.nowMs() < endMs);
        return result;
    }

    void restartAll() {
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
    }

    void awaitWhole() {
        assertThat(time.passUntil(world::isReady, 60_000)).as("%s", world).isTrue();
    }

    List<Machine> thatSetAside() {
        return world.machines().stream()
                .filter(machine -> !machine.disk().list("set-aside").isEmpty())
                .toList();
    }

    private final class Erring implements StateMachine {
        private final Machine machine;
        private final ShardHistory history;
        private StateMachine real;
        private boolean errs;

        Erring(Machine machine, ShardHistory history) {
            this.machine = machine;
            this.history = history;
        }

        @Override
        public void apply(Decoder command, long timeMs, @Nullable Encoder result) {
            errs = timeMs >= wrongFromMs && timeMs < wrongUntilMs && wrong.contains(machine);
            real.apply(command, timeMs, result);
            errs = false;
        }

        @Override
        public void load(Decoder image) {
            if (machine == unloadable) {
                throw new InjectedBug();
            }
            real.load(image);
        }

        @Override
        public void write(Encoder out) {
            real.write(out);
        }

        @Override
        public LeaderRole lead(Leader leader) {
            return real.lead(leader);
        }

        private final class Seen implements ShardHistory {
            @Override
            public @Nullable Item readIfAtHand(long position) {
                return errs && mistake == Mistake.MISSES_SALES ? null : history.readIfAtHand(position);
            }

            @Override
            public long append(int kind, String key, Encodable value) {
                if (!errs || mistake == Mistake.MISSES_SALES || kind != Stored.CHECKOUT) {
                    return history.append(kind, key, value);
                }
                wrong = mistake == Mistake.FLIPS_IT_ONCE ? List.of() : wrong;
                byte[] bytes = value.toBytes();
                bytes[new String(bytes, ISO_8859_1).indexOf("bob")] ^= 1;
                return history.append(kind, key, out -> out.raw(bytes, 0, bytes.length));
            }

            @Override
            public @Nullable Item find(String key) {
                return history.find(key);
            }

            @Override
            public void prefetch(String key) {
                history.prefetch(key);
            }

            @Override
            public Item read(long position) {
                return history.read(position);
            }

            @Override
            public boolean scan(long from, Predicate<Item> visitor) {
                return history.scan(from, visitor);
            }

            @Override
            public long end() {
                return history.end();
            }
        }
    }
}

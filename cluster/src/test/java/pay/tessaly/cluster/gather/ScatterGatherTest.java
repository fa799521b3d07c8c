package pay.tessaly.cluster.gather;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.VirtualLoop;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.cluster.route.MessageBatcher;
import pay.tessaly.cluster.route.Relay;
import pay.tessaly.cluster.route.Router;
import pay.tessaly.cluster.route.View;
import pay.tessaly.cluster.statemachine.Reactor;

class ScatterGatherTest {
    private static final long HOP_MS = 5;

    private record Sum(long value) implements Encodable {
        @Override
        public void write(Encoder out) {
            out.number(value);
        }
    }

    /** Each node gives its own number. */
    private record Numbers(int own) implements Topic<Sum> {
        @Override
        public String name() {
            return "numbers";
        }

        @Override
        public List<Part<Sum>> parts(Decoder question) {
            return List.of(then -> then.accept(new Sum(own)));
        }

        @Override
        public Sum nothing() {
            return new Sum(0);
        }

        @Override
        public Sum merge(Sum sum, Sum other, Decoder question) {
            return new Sum(sum.value + other.value);
        }

        @Override
        public Sum read(Decoder answer) {
            return new Sum(answer.number());
        }
    }

    private final VirtualLoop loop = new VirtualLoop();
    private final Map<String, ScatterGather> nodes = new HashMap<>();
    private final Map<String, Integer> packetsSent = new HashMap<>();
    private final Set<String> dead = new HashSet<>();
    private long tookMs;

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 17, 18, 273, 1000})
    void countsEveryNodeOnceAndBurdensNone(int count) {
        start(count);

        assertThat(ask().answered()).hasSize(count);
        assertThat(packetsSent.values()).allMatch(packets -> packets <= ScatterGather.BRANCHES + 1);
        assertThat(packetsSent.values().stream().mapToInt(Integer::intValue).sum())
                .isEqualTo(2 * (count - 1));
        assertThat(tookMs).isLessThanOrEqualTo(6 * HOP_MS);
    }

    @Test
    void aDeadNodeHidesOthersOnlyOnce() {
        start(1000);
        dead.add("1");

        assertThat(ask().answered()).hasSize(1000 - 63);
        assertThat(ask().answered()).hasSize(999).doesNotContain("1");
        assertThat(tookMs).isLessThan(3 * ScatterGather.LEVEL_WAIT_MS);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 10})
    void findsAllTheLivingWhenManyAreDead(int oneIn) {
        start(1000);
        IntStream.range(1, 1000).filter(node -> node % oneIn == 1).forEach(node -> dead.add("" + node));

        ask();
        ask();

        assertThat(ask().answered()).hasSize(1000 - dead.size());
    }

    /** Also checks that the answer is of exactly the nodes that it names. */
    private ScatterGather.Result<Sum> ask() {
        List<ScatterGather.Result<Sum>> results = new ArrayList<>();
        long startMs = loop.nowMs();
        requireNonNull(nodes.get("0")).ask(new Numbers(0), _ -> {}, result -> {
            results.add(result);
            tookMs = loop.nowMs() - startMs;
        });
        loop.runAll();
        assertThat(results).hasSize(1);
        ScatterGather.Result<Sum> result = results.getFirst();
        assertThat(result.answered()).doesNotHaveDuplicates();
        assertThat(result.answer().value)
                .isEqualTo(result.answered().stream().mapToLong(Long::parseLong).sum());
        return result;
    }

    private void start(int count) {
        List<Member> members = IntStream.range(0, count)
                .mapToObj(node -> new Member("" + node, "" + node, "", List.of(), 1, Member.State.ACTIVE))
                .toList();
        View view = new View();
        view.adopt(new Placement(1, 1, true, members, List.of(), Map.of()));
        for (Member member : members) {
            MessageBatcher messageBatcher =
                    new MessageBatcher(loop, view, (to, packet) -> carry(member.name(), to, packet));
            Relay relay = new Relay(
                    0, loop, messageBatcher, view, new Relay.Owner(member.address(), _ -> true, (_, _) -> {}));
            ScatterGather scatterGather = new ScatterGather(
                    new Reactor(
                            0,
                            loop,
                            messageBatcher,
                            new Router(0, loop, messageBatcher, relay, view),
                            view,
                            Runnable::run),
                    member.name());
            scatterGather.offer(new Numbers(Integer.parseInt(member.name())));
            nodes.put(member.name(), scatterGather);
        }
    }

    private void carry(String from, String to, byte[] packet) {
        packetsSent.merge(from, 1, Integer::sum);
        Decoder in = new Decoder(packet);
        in.number();
        if (!dead.contains(to)) {
            loop.schedule(
                    HOP_MS,
                    () -> requireNonNull(nodes.get(to))
                            .receive(from, Message.read(in).body()));
        }
    }
}

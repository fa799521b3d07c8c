package pay.tessaly.cluster.route;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.VirtualLoop;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;

class RouterTest {
    private record Sent(String address, long callId) {}

    private final VirtualLoop loop = new VirtualLoop();
    private final List<Sent> sent = new ArrayList<>();
    private final List<Answer> answers = new ArrayList<>();
    private final View view = new View();
    private final MessageBatcher batcher = new MessageBatcher(loop, view, this::onPacket);
    private final Relay relay = new Relay(0, loop, batcher, view, new Relay.Owner("d", _ -> true, (_, _) -> {}));
    private final Router router = new Router(0, loop, batcher, relay, view);

    @BeforeEach
    void write() {
        List<Member> members = Stream.of("a", "b", "c")
                .map(name -> new Member(name, name, "", List.of(), 1, Member.State.ACTIVE))
                .toList();
        List<Shard.ReplicaAssignment> assignments = members.stream()
                .map(member -> new Shard.ReplicaAssignment(member.name(), 1))
                .toList();
        view.adopt(
                new Placement(1, 1, true, members, List.of(new Shard(0, "kind", 0, assignments, 0, null)), Map.of()));
        router.write(0, out -> out.number(1), ok -> ok.bytes().length == 0, answers::add);
        loop.pass(1);
    }

    static Stream<Arguments> verdicts() {
        return Stream.of(
                Arguments.of(new Answer.Ok(new byte[1]), Answer.Ok.class),
                Arguments.of(new Answer.Ok(new byte[0]), Answer.Unknown.class),
                Arguments.of(Answer.overloaded("full"), Answer.Unknown.class));
    }

    @ParameterizedTest
    @MethodSource("verdicts")
    void nothingIsRefusedWhileAnEarlierCopyIsAbout(Answer answer, Class<?> whileAbout) {
        loop.pass(900);
        answer(answer);
        assertThat(sent).hasSize(2);
        assertThat(answers).singleElement().isInstanceOf(whileAbout);
    }

    @ParameterizedTest
    @MethodSource("verdicts")
    void aCopyThatWasSentElsewhereDoesNotCount(Answer answer) {
        answer(new Answer.NotLeader(2));
        answer(answer);
        assertThat(sent).extracting(Sent::address).containsExactly("a", "c");
        assertThat(answers).singleElement().isInstanceOf(answer.getClass());
    }

    @Test
    void aWriteThatHasJustLeftIsNoProbe() {
        view.witness(0, 0);
        loop.pass(780);
        router.write(0, out -> out.number(2), answers::add);
        loop.pass(1);
        Sent young = sent.getLast();
        loop.pass(100);
        sent.add(young);
        answer(Answer.overloaded("the store is down"));

        assertThat(answers).singleElement().isInstanceOf(Answer.Refused.class);
    }

    @Test
    void aCommandThatIsTooLargeIsNeverSent() {
        router.write(0, out -> out.bytes(new byte[Router.MAX_CALL_BYTES]), answers::add);
        loop.pass(50);
        assertThat(sent).hasSize(1);
        assertThat(answers).singleElement().asString().contains("Refused", "the limit is " + Router.MAX_CALL_BYTES);
    }

    @Test
    void aSilentLeaderThatItsPeersStillNameCostsLittleTime() {
        loop.pass(850);
        answer(new Answer.NotLeader(0));
        loop.pass(350);
        assertThat(sent).extracting(Sent::address).containsExactly("a", "b", "a", "b");
    }

    @Test
    void aSilenceCountsFromTheLastAnswerEvenIfThatCameAfterTheCallLeft() {
        router.write(0, out -> out.number(2), answers::add);
        loop.pass(100);
        sent.removeLast();
        answer(new Answer.Ok(new byte[1]));
        sent.clear();

        loop.pass(250);
        assertThat(sent).isEmpty();
        loop.pass(60);
        assertThat(sent).extracting(Sent::address).containsExactly("b");
    }

    @Test
    void aClosedConnectionSendsProbesToTheOthersWhileTheyElect() {
        router.onConnectionClosed("a");
        loop.pass(25);
        answer(new Answer.NotLeader(0));
        loop.pass(50);

        assertThat(sent).extracting(Sent::address).containsExactly("a", "b", "b");
    }

    @Test
    void aShardWithoutALeaderGetsOneProbeAtATimeAndThenEveryCall() {
        for (int more = 0; more < 99; more++) {
            router.write(0, out -> out.number(1), answers::add);
        }
        loop.pass(900);
        assertThat(sent).hasSize(101);

        loop.pass(2000);
        assertThat(sent).hasSizeLessThan(110);

        sent.subList(0, sent.size() - 1).clear();
        answer(new Answer.Ok(new byte[1]));
        loop.pass(1100);
        assertThat(sent.stream().map(Sent::callId).distinct()).hasSize(100);
    }

    @Test
    void aProbeHasATargetEvenIfAnotherReactorHasJustLostTheLeader() {
        Circuit circuit = new Circuit(0, loop, view);
        view.witness(0, 1);
        circuit.openOnRedirect();
        view.witness(0, Shard.NO_REPLICA_ID);

        Call call = new Call(1, Message.Type.WRITE, circuit, new byte[0], 0, 1000, answers::add);
        assertThat(circuit.probeWith(call)).isEqualTo(1);
    }

    private void answer(Answer answer) {
        Encoder message = new Encoder().number(sent.getLast().callId);
        answer.write(message);
        router.onAnswer(sent.getLast().address, new Decoder(message.toBytes()));
        loop.pass(1);
    }

    private void onPacket(String address, byte[] packet) {
        Decoder in = new Decoder(packet);
        in.number();
        while (in.remaining() > 0) {
            Decoder call = Message.read(in).body();
            call.count();
            sent.add(new Sent(address, call.number()));
        }
    }
}

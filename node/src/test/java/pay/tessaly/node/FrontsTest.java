package pay.tessaly.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.engine.gateway.HttpGateway;
import pay.tessaly.http.Headers;
import pay.tessaly.http.HttpClient;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

class FrontsTest {
    private static final URI URL = URI.create("http://gateway.invalid");
    private static final Response OK = new Response(200, Headers.NONE, new byte[0]);

    private record Left(int reactor, String target, long timeoutMs, Consumer<Response> then) {}

    private final List<QueueLoop> loops = List.of(new QueueLoop(), new QueueLoop(), new QueueLoop(), new QueueLoop());
    private final QueueLoop home = loops.get(1);
    private final QueueLoop front = loops.get(3);
    private final List<Left> left = new ArrayList<>();
    private final List<Response> answers = new ArrayList<>();
    private long nowMs;

    private HttpGateway.Endpoint dial(int reactor) {
        return new Fronts(List.copyOf(loops))
                .gateways((on, _) ->
                        (request, timeoutMs, then) -> left.add(new Left(on, request.target(), timeoutMs, then)))
                .dial(reactor, URL);
    }

    private void send(HttpGateway.Endpoint client, String target) {
        client.send(Request.get(target, Headers.NONE), 5000, answers::add);
    }

    @Test
    void aTurnsCallsAndAnswersEachCrossInOneTask() {
        HttpGateway.Endpoint client = dial(1);
        List.of("/a", "/b", "/c").forEach(target -> send(client, target));
        home.run();
        assertThat(front.tasks).hasSize(1);
        front.run();
        assertThat(left).extracting(Left::target).containsExactly("/a", "/b", "/c");
        assertThat(left).extracting(Left::reactor).containsOnly(3);

        left.forEach(each -> each.then.accept(OK));
        front.run();
        assertThat(answers).isEmpty();
        assertThat(home.tasks).hasSize(1);
        home.run();
        assertThat(answers).containsExactly(OK, OK, OK);
    }

    @Test
    void theCrossingCountsTowardsTheTimeout() {
        send(dial(1), "/a");
        home.run();
        nowMs += 300;
        front.run();
        assertThat(left).extracting(Left::timeoutMs).containsExactly(4700L);
    }

    @Test
    void aCallThatAStalledFrontTakesTooLateIsNeverSent() {
        send(dial(1), "/a");
        home.run();
        nowMs += HttpClient.UNWRITTEN_MS_MAX;
        front.run();
        home.run();
        assertThat(left).isEmpty();
        assertThat(answers).containsExactly(Response.NOT_SENT);
    }

    @Test
    void aFrontMakesItsOwnCallsAtOnce() {
        send(dial(2), "/a");
        assertThat(left).extracting(Left::reactor).containsExactly(2);
    }

    private final class QueueLoop implements Loop {
        final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

        void run() {
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
        }

        @Override
        public void execute(Runnable task) {
            tasks.add(task);
        }

        @Override
        public void schedule(long delayMs, Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long nowMs() {
            return nowMs;
        }

        @Override
        public long wallMs() {
            return nowMs;
        }

        @Override
        public long cpuUs() {
            return 0;
        }

        @Override
        public RandomGenerator random() {
            return new Random(1);
        }
    }
}

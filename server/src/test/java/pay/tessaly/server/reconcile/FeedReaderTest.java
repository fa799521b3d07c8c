package pay.tessaly.server.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.route.Mail;
import pay.tessaly.cluster.route.Router;
import pay.tessaly.cluster.route.View;
import pay.tessaly.cluster.service.Lane;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.server.gateway.Settlements;

class FeedReaderTest {
    private static final int SHARDS = 40;

    private static final class StillLoop implements Loop {
        @Override
        public void execute(Runnable task) {
            task.run();
        }

        @Override
        public void schedule(long delayMs, Runnable task) {}

        @Override
        public long nowMs() {
            return 0;
        }

        @Override
        public long wallMs() {
            return 0;
        }

        @Override
        public RandomGenerator random() {
            return new Random(1);
        }
    }

    private final ArrayDeque<Consumer<String>> unanswered = new ArrayDeque<>();

    private FeedReader readerOfSilentGateway() {
        Loop loop = new StillLoop();
        View view = new View();
        Mail mail = new Mail(loop, view, (_, _) -> {});
        var first = new Settlements.Row(1, new Movement("op", Movement.Type.CAPTURE, "USD", 1, ""), "");
        Settlements feed = (_, limit, then, failed) -> {
            if (limit == 1) {
                then.accept(List.of(first).iterator());
            } else {
                unanswered.add(failed);
            }
        };
        return new FeedReader(new Lane(0, loop, mail, new Router(0, loop, mail, view), view), feed, Runnable::run);
    }

    private static void askFromFarApart(FeedReader reader) {
        for (int shard = 0; shard < SHARDS; shard++) {
            reader.slice(shard, shard * 1_000_000L);
        }
    }

    @Test
    void shardsThatAreFarApartShareAFewCalls() {
        FeedReader reader = readerOfSilentGateway();
        askFromFarApart(reader);
        assertThat(unanswered).hasSize(FeedReader.MAX_PAGES_IN_FLIGHT);

        unanswered.remove().accept("no answer");
        askFromFarApart(reader);
        assertThat(unanswered).hasSize(FeedReader.MAX_PAGES_IN_FLIGHT);
    }
}

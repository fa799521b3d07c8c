package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.Pieces;
import pay.tessaly.cluster.host.Slices;
import pay.tessaly.cluster.statemachine.Continuity;
import pay.tessaly.cluster.statemachine.Gate;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.engine.SteppedLoop;
import pay.tessaly.engine.admission.BudgetLease;
import pay.tessaly.engine.admission.GatewayBudget;
import pay.tessaly.engine.admission.Priority;
import pay.tessaly.engine.admission.Shortage;
import pay.tessaly.engine.admission.Work;
import pay.tessaly.engine.metrics.Meters;
import pay.tessaly.engine.trace.SpanLog;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.SpoiledKeys;

class GatewaySchedulerTest {
    private static final BudgetLease UNDECLARED = BudgetLease.declared(0, 0, 0, 1);

    private final List<Encodable> proposed = new ArrayList<>();

    private final class TestLeader implements Leader, Gate {
        @Override
        public Gate gate() {
            return this;
        }

        @Override
        public long applied() {
            return 1;
        }

        @Override
        public boolean hasPassed(long entry) {
            return true;
        }

        @Override
        public void whenArchived(long entry, Runnable task) {
            task.run();
        }

        @Override
        public boolean isBehind() {
            return false;
        }

        @Override
        public void propose(Encodable command) {
            proposed.add(command);
        }

        @Override
        public boolean holdsLeaseForNewWork() {
            return holdsLease();
        }

        @Override
        public long earlierLeaseLeftMs() {
            return 0;
        }

        @Override
        public boolean holdsLease() {
            looksAtLease++;
            return hasLease;
        }

        @Override
        public boolean overlapsRounds() {
            return false;
        }

        @Override
        public long backlogMs() {
            return 0;
        }

        @Override
        public boolean mayFinish(String id) {
            return true;
        }

        @Override
        public Continuity continuity() {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean isDiskNearlyFull() {
            return false;
        }

        @Override
        public long firstEntry() {
            return 1;
        }

        @Override
        public long lastEntry() {
            return 1;
        }

        @Override
        public void later(long delayMs, Runnable task) {
            loop.schedule(delayMs, task);
        }

        @Override
        public Pieces image() {
            return Pieces.EMPTY;
        }
    }

    private final SteppedLoop loop = new SteppedLoop();
    private final List<GatewayBudget> budgets = Stream.generate(
                    () -> new GatewayBudget(() -> UNDECLARED, () -> {}, new AtomicLong(), 0))
            .limit(2)
            .toList();
    private boolean hasLease = true;
    private int looksAtLease;
    private @Nullable CallDispatcher dispatcher;

    private static HttpGateway.Endpoint answering(int status) {
        return (_, _, then) -> then.accept(new Response(status, Headers.NONE, new byte[0]));
    }

    private @Nullable String whyFullAfter(int status) {
        startCalls(List.of(answering(status)));
        return whyFullAt(0);
    }

    private @Nullable String whyFullAt(int place) {
        Shortage shortage = budgets.get(place).admit(Work.CHECKOUT, 2, 900_000, loop.nowMs);
        return shortage == null ? null : shortage.detail();
    }

    /** A thousand, on a reactor that has settled nothing yet. */
    private void startCalls(List<HttpGateway.Endpoint> endpoints) {
        startCalls(endpoints, OperationRef.Kind.CAPTURE, 1000);
    }

    private void startCalls(List<HttpGateway.Endpoint> endpoints, OperationRef.Kind kind, int count) {
        var roster = new GatewayRoster(
                IntStream.range(0, endpoints.size())
                        .mapToObj(GatewayEntry::ofFlag)
                        .toList(),
                endpoints.size());
        var meters = new Meters(loop, new SpanLog(0));
        IntFunction<GatewayScheduler> schedulers = place -> {
            var timeouts = new CallTimeouts(loop);
            var gateway = new HttpGateway(endpoints.get(place), "key", new References("test"), timeouts);
            return new GatewayScheduler(
                    loop, gateway, place, budgets.get(place), new GatewayHealth(), timeouts, () -> 86_400_000, meters);
        };
        dispatcher = new CallDispatcher(
                new Gateways(() -> roster, null, schedulers, _ -> false, null, meters),
                new ShardFeed(new References("test")),
                new KeyAges(loop, _ -> {}),
                loop,
                new TestLeader(),
                () -> FeatureLevel.LATEST,
                new SpoiledKeys(),
                _ -> null,
                _ -> {});
        for (int i = 0; i < count; i++) {
            start(kind, "c" + i);
        }
        loop.runTimers();
    }

    private void start(OperationRef.Kind kind, String checkout) {
        requireNonNull(dispatcher)
                .start(new GatewayCall(
                        new OperationRef(kind, checkout, "s", 1),
                        GatewayNumber.BY_HASH,
                        0,
                        5,
                        "USD",
                        "op",
                        GatewayCall.PLAIN));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 503})
    void oneGatewayThatIsDownStopsOnlyItsOwnCheckouts(int status) {
        startCalls(List.of(answering(status), answering(409)));
        for (loop.nowMs = 0; loop.nowMs < 8000; loop.nowMs += 100) {
            loop.runTimers();
        }
        assertThat(whyFullAt(0)).contains("isn't answering");
        assertThat(whyFullAt(1)).isNull();
        assertThat(budgets.get(1).mustQueue(Priority.AUTHORIZATION)).isFalse();
    }

    /** Makes a capture, unless it has made one within this time. */
    private HttpGateway.Endpoint capturingEvery(long everyMs) {
        long[] nextMs = {0};
        return (request, _, then) -> {
            if (loop.nowMs < nextMs[0]) {
                then.accept(new Response(429, Headers.NONE, new byte[0]));
                return;
            }
            nextMs[0] = loop.nowMs + everyMs;
            String terms = new String(request.body(), UTF_8).substring(1).replace("authorization", "parent");
            String made = "{\"id\": \"op_1\", \"type\": \"capture\", \"status\": \"succeeded\", \"currency\": \"USD\", "
                    + terms;
            then.accept(new Response(200, Headers.JSON, made.getBytes(UTF_8)));
        };
    }

    @Test
    void oneGatewayAtItsRateLimitStopsOnlyItsOwnCheckouts() {
        startCalls(List.of(capturingEvery(100), capturingEvery(0)));
        for (loop.nowMs = 0; loop.nowMs < 8000; loop.nowMs += 100) {
            loop.runTimers();
        }
        assertThat(whyFullAt(1)).isNull();
    }

    @Test
    void callsCostNothingWhileTheyWaitForTheLease() {
        hasLease = false;
        List<String> sent = new ArrayList<>();
        startCalls(List.of((_, _, _) -> sent.add("call")));
        looksAtLease = 0;
        for (int turn = 0; turn < 40; turn++) {
            loop.runTimers();
        }
        assertThat(looksAtLease).isLessThan(100);
        assertThat(sent).isEmpty();

        hasLease = true;
        loop.runTimers();
        assertThat(sent).hasSize(Slices.MOST_STEPS);
        loop.runTimers();
        assertThat(sent).hasSize(1000);
    }

    @Test
    void aSilentGatewayHasOnlyFirstCopiesListenedToAndNoMoreOnceManyAreOverdue() {
        List<Long> waitsMs = new ArrayList<>();
        startCalls(List.of((_, timeoutMs, _) -> waitsMs.add(timeoutMs)));
        assertThat(waitsMs).hasSize(1000).containsOnly(15_000L);

        waitsMs.clear();
        for (loop.nowMs = 0; loop.nowMs < 6000; loop.nowMs += 100) {
            loop.runTimers();
        }
        start(OperationRef.Kind.CAPTURE, "another");
        assertThat(waitsMs).hasSize(1001).filteredOn(ms -> ms != 5000).containsExactly(30_000L);
    }

    @Test
    void theCapturesOfAnInheritedBacklogAreSavedCheckoutByCheckout() {
        int checkouts = 600;
        startCalls(List.of((_, _, _) -> {}));
        List<OperationRef> refs = new ArrayList<>();
        for (int i = 0; i < checkouts; i++) {
            for (String seller : List.of("a", "b", "c", "d")) {
                var ref = new OperationRef(OperationRef.Kind.CAPTURE, "old" + i, seller, 1);
                requireNonNull(dispatcher)
                        .inherit(new GatewayCall(ref, GatewayNumber.BY_HASH, 0, 5, "USD", "op_0", GatewayCall.PLAIN));
                refs.add(ref);
            }
        }

        refs.removeLast();
        refs.forEach(ref -> requireNonNull(dispatcher).gather(new Outcome(ref, Outcome.Result.SUCCEEDED, "op_1")));
        assertThat(proposed).hasSize(checkouts - 1).allMatch(each -> ((CheckoutCommand.Captured) each).count() == 4);

        loop.runTimers();
        assertThat(proposed)
                .as("a straggler holds its siblings up only for a while")
                .hasSize(checkouts);
    }

    @Test
    void unansweredCallsStopNewWork() {
        assertThat(whyFullAfter(0)).contains("isn't answering");
    }

    @Test
    void callsThatTheLastLeaderStillHasRunningDoNot() {
        assertThat(whyFullAfter(409)).isNull();
    }
}

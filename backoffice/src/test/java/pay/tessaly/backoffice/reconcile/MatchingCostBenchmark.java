package pay.tessaly.backoffice.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.HashRange;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.engine.gateway.HttpGateway;
import pay.tessaly.engine.gateway.HttpSettlements;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.part.Sideline;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.reconcile.ReconciledSagas;
import pay.tessaly.money.reconcile.Reconciliation;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.Effect;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;

/**
 * One thread's CPU for each row, in the reader and in a shard's leader. It leaves out the network, the history file
 * and the garbage collector's threads. Run it with {@code mvn test -pl backoffice -am -Dtest=MatchingCostBenchmark}.
 */
class MatchingCostBenchmark {
    private static final int SECONDS = 60;
    private static final int WARM_SECONDS = 25;
    private static final int CHECKOUTS_PER_S = 2500;
    private static final int LEGS = 4;
    private static final String HEADER = "seq,id,type,reference,parent,currency,amount,created_at\n";
    private static final References REFERENCES = new References("jgzoigr4my");

    private final ShardHistory history = new ListHistory();
    private final ReconciledSagas<Orchestrator> checkouts = ReconciledSagas.ofCheckouts(history);
    private final Orchestrator shard = checkouts.sagas();
    private final ArrayDeque<GatewayCall> calls = new ArrayDeque<>();
    private long seq;

    @Test
    void measure() {
        Reconciliation state = checkouts.reconciliation();
        Matching matching = new Matching(history, state, REFERENCES, 1, _ -> {}, new OnlyShard(), Sideline.INLINE, 0);
        long readerNs = 0;
        long leaderNs = 0;
        for (int second = 0; second < SECONDS; second++) {
            long nowMs = second * 1000L;
            long afterSeq = seq;
            byte[] page = sell(second);
            long startNs = cpuNs();
            byte[] rows = sort(page, afterSeq);
            long sortedNs = cpuNs();
            matching.take(matching.cursors().getFirst(), new FeedSlice("feed", seq, rows, 0, ""), nowMs, nowMs);
            if (second % 5 == 0) {
                state.apply(matching.advance(nowMs), nowMs);
            }
            for (boolean more = true; more; ) {
                more = matching.work(nowMs);
            }
            if (second >= WARM_SECONDS) {
                readerNs += sortedNs - startNs;
                leaderNs += cpuNs() - sortedNs;
            }
        }
        state.apply(matching.advance(0), 0);
        assertThat(state.matched()).isEqualTo(seq);
        long timed = (long) (SECONDS - WARM_SECONDS) * CHECKOUTS_PER_S * LEGS;
        System.out.printf("ns a row: reader %d, leader %d%n", readerNs / timed, leaderNs / timed);
    }

    private static long cpuNs() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static byte[] sort(byte[] page, long afterSeq) {
        Encoder rows = new Encoder();

        String text = new String(page, page.length - 300, 300, UTF_8);
        byte[] lastRow = (HEADER + text.substring(text.lastIndexOf('\n', text.length() - 2) + 1)).getBytes(UTF_8);
        HttpGateway.Endpoint gateway = (request, _, then) ->
                then.accept(new Response(200, Headers.NONE, request.target().endsWith("limit=1") ? lastRow : page));
        new HttpSettlements(gateway, "key", (_, task) -> task.run())
                .read(
                        afterSeq,
                        CHECKOUTS_PER_S * LEGS,
                        read -> read.forEachRemaining(row -> {
                            if (HashRange.of(
                                            requireNonNull(REFERENCES.parse(row.referenceText()))
                                                    .owner(),
                                            1)
                                    == 0) {
                                PackedRows.pack(row, rows);
                            }
                        }),
                        _ -> {});
        return rows.toBytes();
    }

    /** Completes a second's checkouts, and returns their page of the feed. */
    private byte[] sell(int second) {
        for (int i = 0; i < CHECKOUTS_PER_S; i++) {
            List<Order.Leg> legs = IntStream.range(i, i + LEGS)
                    .mapToObj(seller -> new Order.Leg("s-10" + seller, new Split(2599, 260, 193)))
                    .toList();
            apply(new CheckoutCommand.Submit(
                    "order-" + second + '-' + i, new Order("u-1093", "USD", "tok_4f2a", 900, false, legs)));
        }
        StringBuilder csv = new StringBuilder(HEADER);
        while (!calls.isEmpty()) {
            GatewayCall call = calls.remove();
            boolean capture = call.ref().kind() == OperationRef.Kind.CAPTURE;
            String id = "op_%016d".formatted(capture ? ++seq : 0);
            apply(Command.settle(new Outcome(call.ref(), Outcome.Result.SUCCEEDED, id)));
            if (capture) {
                csv.append("%d,%s,capture,%s,%s,USD,2599,2027-01-05T15:55:13.132Z\n"
                        .formatted(seq, id, REFERENCES.reference(call.ref()), call.subject()));
            }
        }
        apply(new CheckoutCommand.Posted(0, seq));
        return csv.toString().getBytes(UTF_8);
    }

    private void apply(Encodable command) {
        Effects effects = new Effects();
        shard.apply(new Decoder(command.toBytes()), 0, effects);
        effects.drain(effect -> {
            if (effect instanceof Effect.CallOpened(GatewayCall call)) {
                calls.add(call);
            } else if (effect instanceof Effect.CapturesOpened opened) {
                opened.checkout().forEachOpenCall(calls::add);
            }
        });
    }
}

package pay.tessaly.simulation.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.HashRange;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.simulation.network.Packets;
import pay.tessaly.simulation.scale.Outages;
import pay.tessaly.simulation.scale.Rest;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;

/** One of three ledger shards takes no entries, until the orders that wait for it have used up their room. */
class StuckLedgerShardTest extends ShopWorld {
    private static final int LEDGER_SHARDS = 3;
    private static final int STUCK = 0;
    private static final int WELL = 1;
    private static final String MANUAL = "\"capture\": \"manual\",";

    StuckLedgerShardTest() {
        super(1, LEDGER_SHARDS);
    }

    /** With the small heap, the memory for checkouts gives out before the outbox does. */
    @ParameterizedTest
    @ValueSource(longs = {8 << 20, 2L << 30})
    void onlyThePaymentsThatNeedItAreRefused(long heapBytes) {
        Outages.separateLedger(world);
        restartWithHeap(heapBytes);
        for (int shard : List.of(STUCK, WELL)) {
            world.client().await("PUT", "/v1/checkouts/sold" + shard + "?wait=5", order(shard, 1, ""));
            world.client().await("PUT", "/v1/checkouts/held" + shard + "?wait=5", order(shard, 1, MANUAL));
        }
        dropWritesTo(STUCK);
        List<String> waiting = new ArrayList<>();
        for (String path = "/v1/checkouts/w0";
                once("PUT", path, order(STUCK, 50, "")).isSuccess();
                path = "/v1/checkouts/w" + waiting.size()) {
            waiting.add(path);
            assertThat(waiting).hasSizeLessThan(500);
            time.passMs(100);
        }
        time.passMs(5000);

        assertThat(newPayments(WELL))
                .extracting(reply -> reply.text("status"))
                .containsExactly("completed", "completed", "succeeded");
        assertThat(newPayments(STUCK)).allSatisfy(reply -> {
            assertThat(reply.status()).isEqualTo(429);
            assertThat(reply.text("detail")).contains("the ledger is behind");
        });
        assertThat(once("PUT", waiting.getFirst(), order(STUCK, 50, "")).isSuccess())
                .as("a repeat gets through")
                .isTrue();

        world.wires().censorWith((_, _, packet) -> packet);
        time.passMs(15_000);
        shop.expectAll(waiting.size(), waiting::get, "completed");
        assertThat(newPayments(STUCK)).allMatch(Reply::isSuccess);
    }

    private void restartWithHeap(long bytes) {
        List<Machine> up = world.machines().stream().filter(Machine::isUp).toList();
        up.forEach(Machine::kill);
        up.forEach(machine -> world.setHeapBytes(machine.name(), bytes));
        up.forEach(Machine::start);
        time.passMs(15_000);
        Rest.await(world);
    }

    private void dropWritesTo(int ledgerShard) {
        int id = world.placement()
                .orElseThrow()
                .shards(ShardKinds.LEDGER)
                .get(ledgerShard)
                .id();
        world.wires()
                .censorWith((_, _, packet) -> Packets.with(
                        Packets.messages(packet).stream()
                                .filter(message -> message.type() != Message.Type.WRITE || message.target() != id)
                                .toList(),
                        packet));
    }

    /** An order, the capture of a hold, and a refund. */
    private List<Reply> newPayments(int shard) {
        String refund = "{\"seller\": \"%s\", \"amount\": 10}"
                .formatted(sellers(shard, 1).getFirst());
        return List.of(
                once("PUT", "/v1/checkouts/new" + shard + "?wait=5", order(shard, 5, "")),
                once("POST", "/v1/checkouts/held" + shard + "/capture?wait=5", ""),
                once("PUT", "/v1/checkouts/sold" + shard + "/refunds/r?wait=5", refund));
    }

    private Reply once(String method, String target, String json) {
        List<Reply> replies = new ArrayList<>();
        Machine node = time.any(world.machines().stream().filter(Machine::isUp).toList());
        world.client().call(node, method, target, json, replies::add);
        time.passUntil(() -> !replies.isEmpty(), 20_000);
        return replies.getFirst();
    }

    private static String order(int shard, int legs, String more) {
        return "{\"shopper\": \"u\", \"currency\": \"USD\", \"payment_method\": \"tok\", %s \"legs\": [%s]}"
                .formatted(
                        more,
                        sellers(shard, legs).stream()
                                .map("{\"seller\": \"%s\", \"amount\": 1000}"::formatted)
                                .collect(Collectors.joining(",")));
    }

    private static List<String> sellers(int shard, int count) {
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> "s" + number)
                .filter(seller -> HashRange.of(seller, LEDGER_SHARDS) == shard)
                .limit(count)
                .toList();
    }
}

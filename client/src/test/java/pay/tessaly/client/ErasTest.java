package pay.tessaly.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;

/** The node is one that has been restored, and whose era is {@code second}. */
@Timeout(60)
class ErasTest {
    private static final Order ORDER = new Order("u", "USD", "tok", List.of(new Order.Leg("s", 5, 0, 0)));

    private final List<String> named = new CopyOnWriteArrayList<>();

    @Test
    void noPaymentOfAnEarlierEraIsEverSentInThePresentOne() throws Exception {
        try (var nodes = new ScriptedNodes(1, this::answer);
                var pay = new Tessaly(nodes.urls(), "key")) {
            assertThat(pay.era()).isEqualTo(new Era("second"));

            for (Executable payment : paymentsOf(pay, new Era("first"))) {
                assertThatThrownBy(payment::execute).hasMessageContaining("old_era");
            }
            for (Executable payment : paymentsOf(pay, Era.FIRST)) {
                assertThatThrownBy(payment::execute).hasMessageContaining("old_era");
            }
            assertThat(named).containsOnly("first", "null").hasSize(12);
        }
    }

    @Test
    void aNewOneKeepsItsEraThoughItsFirstAttemptFails() throws Exception {
        try (var nodes = new ScriptedNodes(1, ScriptedNodes.problem(503, "unavailable"), this::answer);
                var client = new Connection(nodes.urls(), "key", Retries.DEFAULT)) {
            assertThat(client.inEra(new Era("second"))
                            .actingFor("ann")
                            .send("PUT", "/v1/sellers/s/payouts/p", "{}")
                            .status())
                    .isEqualTo(200);
        }
    }

    private static List<Executable> paymentsOf(Tessaly pay, Era era) {
        return List.of(
                () -> pay.createCheckout("c", era, ORDER, Wait.NONE),
                () -> pay.createRefund("c", "r", era, "s", 5, Wait.NONE),
                () -> pay.refundAll("c", "r", era, RefundNote.NONE, Wait.NONE),
                () -> pay.refundAll("c", "r", era, "s", RefundNote.NONE, Wait.NONE),
                () -> pay.createPayout("s", "p", era, "USD", 5, Wait.NONE),
                () -> pay.createPayout("s", "p", era, "USD", 5, "b", Wait.NONE));
    }

    /** Its refusal has the headers by which a node of 0.6 let a client take the era up. */
    private void answer(HttpExchange exchange) throws IOException {
        if (exchange.getRequestMethod().equals("GET")) {
            ScriptedNodes.reply(200, "{\"era\": \"second\"}").play(exchange);
            return;
        }
        String era = String.valueOf(exchange.getRequestHeaders().getFirst("Tpay-Era"));
        named.add(era);
        exchange.getResponseHeaders().add("Tpay-Era", "second");
        exchange.getResponseHeaders().add("Tpay-New-Within-Ms", "3600000");
        (era.equals("second") ? ScriptedNodes.reply(200, "{}") : ScriptedNodes.problem(409, "old_era")).play(exchange);
    }
}

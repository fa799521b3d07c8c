package pay.tessaly.simulation.finance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;

/** All nodes restart while the feed of a retired gateway can't be read. */
class RetiredFeedTest {
    private static final String SECOND = "/v1/gateways/gateway-2";
    private static final String SALE = "/v1/checkouts/c1";

    private final TwoPayers shop = new TwoPayers();

    @BeforeEach
    void retire() {
        shop.sell(1, "other", 100);
        shop.sell(2, "s", 100);
        shop.time.passMs(10_000);
        assertThat(shop.call("PUT", SECOND, "{'state':'retired'}").status()).isEqualTo(200);
        shop.time.passMs(5000);
    }

    @Test
    void aSaleWhoseRefundThereWasLostIsNotPaidOut() {
        Map<Machine, MemoryDisk> copies = new LinkedHashMap<>();
        shop.world.machines().forEach(each -> copies.put(each, each.disk().copy()));
        shop.call("PUT", SECOND, "{'state':'draining'}");
        shop.refund("c1", "s", 100);
        assertThat(shop.world.client().get(SALE + "/refunds/r").path("status").asString())
                .isEqualTo("succeeded");

        shop.gateway(2).intercept(_ -> Response.NO_ANSWER);
        copies.forEach(Machine::replaceDisk);
        shop.restartAll();
        shop.world
                .client()
                .call(
                        shop.world.anyMachine(),
                        "PUT",
                        "/v1/sellers/s/payouts/p",
                        "{\"currency\":\"USD\",\"amount\":100}",
                        _ -> {});
        shop.time.passMs(20_000);

        assertThat(shop.payoutsAt(1)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void closingItEndsTheWait(boolean showsAnEmptyFeed) {
        byte[] header = "seq,id,type,reference,parent,currency,amount\n".getBytes(StandardCharsets.UTF_8);
        shop.gateway(2).intercept(_ -> showsAnEmptyFeed ? new Response(200, Headers.NONE, header) : Response.NO_ANSWER);
        shop.restartAll();

        assertThat(shop.call("PUT", SECOND, "{'state':'closed'}").status()).isEqualTo(200);
        assertThat(shop.world.client().get(SALE).path("status").asString()).isEqualTo("completed");
    }
}

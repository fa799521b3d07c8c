package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Client;

/** An administrative call that the lost cluster dated is late at its successor. */
class VersionsAfterRestoreTest {
    private final Shop shop = new Shop();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateCopyEndsNoPause(boolean isOfAnEarlierRestore) {
        shop.backUp();
        if (isOfAnEarlierRestore) {
            shop.restoreAndPromote();
            shop.steps.resume("{}");
        }
        for (int round = 0; round < 20; round++) {
            shop.call("POST", "/v1/intake/refunds/pause", "");
            shop.call("POST", "/v1/intake/refunds/resume", "");
        }
        String version = Long.toString(shop.world.placement().orElseThrow().version());
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        shop.call("POST", "/v1/intake/payouts/pause", "");

        Headers dated = Headers.of("authorization", "Bearer " + Client.ADMIN_KEY, "tpay-settings-version", version);
        List<Response> answers = new ArrayList<>();
        shop.world
                .anyMachine()
                .handle(new Request("POST", "/v1/intake/payouts/resume", dated, new byte[0]), answers::add);
        shop.world.time().passMs(5000);

        assertThat(answers).extracting(Response::status).containsExactly(412);
        assertThat(answers.getFirst().headers().get("tpay-settings-version"))
                .as("a version that a client would go on with")
                .isNull();
        assertThat(shop.call("GET", "/v1/intake", "").text("payouts")).isEqualTo("paused");
    }
}

package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import org.junit.jupiter.api.Test;

class EarlyLegCaptureTest {
    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(3, 0).withShards(1, 1));

    @Test
    void aHoldHasItsEventAlthoughOneLegWasCapturedBeforeIt() {
        world.found();
        String order = """
                {"shopper": "u", "currency": "USD", "payment_method": "tok_3ds", "capture": "manual",
                 "three_d_secure": {"return_url": "https://shop/"},
                 "legs": [{"seller": "download", "amount": 900}, {"seller": "parcel", "amount": 5000}]}""";
        world.client().await("PUT", "/v1/checkouts/c?wait=5", order);
        String link = world.client().get("/v1/checkouts/c").at("/action/url").asString();
        world.client().await("POST", "/v1/checkouts/c/legs/download/capture", "{}");
        world.gateway().control("POST", URI.create(link).getPath() + "/pass", "");
        world.client().await("POST", "/v1/checkouts/c/resume", "{}");
        time.passMs(10_000);

        assertThat(world.client()
                        .get("/v1/events")
                        .path("events")
                        .valueStream()
                        .map(each -> each.path("type").asString()))
                .containsExactly(
                        "checkout.requires_action", "checkout.authenticated", "checkout.authorized", "leg.captured");
        assertThat(world.client().get("/v1/events?types=checkout.authorized").path("events"))
                .hasSize(1);
    }
}

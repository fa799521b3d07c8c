package pay.tessaly.backoffice.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.Encoder;

class WebhookTest {
    private static final URI URL = URI.create("https://shop.example/hooks");
    private static final List<String> ALL_OF_0_2 = List.of(
            "checkout.completed",
            "checkout.compensated",
            "refund.succeeded",
            "refund.failed",
            "payout.paid",
            "payout.failed",
            "payout.returned",
            "chargeback.booked",
            "break.opened",
            "break.resolved");

    private static Webhook fromTheOldRelease(List<String> types) {
        Encoder out = new Encoder().number(1).text(URL.toString()).list(types, (type, to) -> to.text(type));
        out.text("sealed").number(7).list(List.of(9L), (start, to) -> to.number(start));
        return Webhook.parse("shop", Base64.getEncoder().encodeToString(out.toBytes()));
    }

    @Test
    void anOldOneThatWantedEverythingGetsTheNewTypes() {
        assertThat(fromTheOldRelease(ALL_OF_0_2))
                .isEqualTo(new Webhook("shop", URL, EventTypes.BEFORE_0_5, "sealed", 7, List.of(9L)));
        assertThat(fromTheOldRelease(List.of("payout.paid")).types()).containsExactly("payout.paid");
    }

    @Test
    void aNewOneThatListsTheOldTypesGetsOnlyThose() {
        Webhook chosen = new Webhook("shop", URL, ALL_OF_0_2, "sealed", 7, List.of(9L));
        assertThat(Webhook.parse("shop", chosen.settingValue())).isEqualTo(chosen);
    }
}

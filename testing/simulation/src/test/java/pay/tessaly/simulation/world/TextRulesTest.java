package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.api.Route;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.simulation.split.Censor;

/** The API takes each valid text, and names the true cause when it refuses one. */
class TextRulesTest {
    private static final String CARD = "4111111111111111";

    private static final Pattern NAME = Pattern.compile("\\{\\w+}");

    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, Shape.small(time).withNodes(3, 0));

    TextRulesTest() {
        world.found();
    }

    private static String order(String shopper, String more) {
        return "{'shopper':'%s','currency':'USD','payment_method':'tok','legs':[{'seller':'s','amount':900}]%s}"
                .formatted(shopper, more);
    }

    private Reply send(String method, String target, String json) {
        return world.client().await(method, target, json.replace('\'', '"'));
    }

    private Reply takes(String method, String target, String json) {
        Reply reply = send(method, target, json);
        assertThat(reply.status()).as("%s %s: %s", target, json, reply).isBetween(200, 202);
        return reply;
    }

    private void refuses(String method, String target, String json, String cause) {
        Reply reply = send(method, target, json);
        assertThat(reply.status()).as(target).isEqualTo(422);
        assertThat(reply.text("detail")).contains(cause).doesNotContain(CARD);
    }

    @Test
    void aCardNumberIsNoIdAndABarcodeIsNoCardNumber() {
        takes("PUT", "/v1/checkouts/c?wait=9", order("u", ""));
        refuses("PUT", "/v1/checkouts/" + CARD, order("u", ""), "id looks like a card number");
        refuses("PUT", "/v1/checkouts/d", order("4111-1111-1111-1111", ""), "shopper looks like a card number");
        refuses("PUT", "/v1/checkouts/c/refunds/" + CARD, "{'seller':'s','amount':1}", "card number");
        refuses("PUT", "/v1/checkouts/c/full-refunds/" + CARD, "{}", "card number");
        refuses("POST", "/v1/checkouts/c/legs/s/capture", "{'id':'" + CARD + "'}", "card number");
        refuses("PUT", "/v1/sellers/s/payouts/" + CARD, "{'currency':'USD','amount':1}", "card number");
        takes(
                "PUT",
                "/v1/checkouts/id-" + CARD,
                order("4034737377742", ",'metadata':{'ean':'4034737377742','note':'parcel 30344005876079 lost'}"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        PUT  | /v1/payout-holds/CARD          | {'reason':'r'}
        PUT  | /v1/sellers/CARD/payout-holds/h | {'reason':'r'}
        PUT  | /v1/sellers/CARD/payouts/p     | {'currency':'USD','amount':1}
        PUT  | /v1/sellers/s/adjustments/CARD | {'currency':'USD','amount':1,'debit':'platform:fees','credit':'seller:s:payable','reason':'r'}
        PUT  | /v1/tax-remittances/CARD       | {'currency':'USD','amount':1}
        PUT  | /v1/payout-runs/CARD           | {'currency':'USD'}
        PUT  | /v1/payout-schedules/CARD      | {'currency':'USD','every_s':60}
        POST | /v1/keys                       | {'name':'CARD','scope':'metrics'}
        PUT  | /v1/webhooks/CARD              | {'url':'http://shop/a'}
        PUT  | /v1/gateways/CARD              | {'url':'https://other','key':'k','webhook_secret':'whsec_AAAAAAAA'}
        PUT  | /v1/checkouts/c | {'shopper':'u','currency':'USD','payment_method':'t','legs':[{'seller':'CARD','amount':9}]}
        PUT  | /v1/checkouts/c | {'shopper':'u','currency':'USD','payment_method':'t','legs':[{'platform':'CARD','amount':9}]}
        PUT  | /v1/checkouts/c | {'shopper':'u','currency':'USD','payment_method':'4222222222222','legs':[{'seller':'s','amount':9}]}
        PUT  | /v1/checkouts/c | {'shopper':'CARD1230','currency':'USD','payment_method':'t','legs':[{'seller':'s','amount':9}]}
        PUT  | /v1/checkouts/c | {'shopper':'u','currency':'USD','payment_method':'t','legs':[{'seller':'s','amount':9}],'three_d_secure':{'return_url':'https://s/?n=CARD'}}
        """)
    void nothingThatIsStoredMayBeACardNumber(String method, String target, String json) {
        refuses(method, target.replace("CARD", CARD), json.replace("CARD", CARD), "card number");
    }

    @Test
    void twoEqualParcelsWithoutNamesAreNotBothConfirmed() {
        takes("PUT", "/v1/checkouts/c?wait=9&until=authorized", order("u", ",'capture':'manual'"));
        String capture = "/v1/checkouts/c/legs/s/capture?wait=9";

        assertThat(send("POST", capture, "{'amount':450}").isSuccess()
                        && send("POST", capture, "{'amount':450}").isSuccess())
                .isFalse();
    }

    @Test
    void aCardNumberThatNamesNothingIsNotReplicated() {
        takes("PUT", "/v1/checkouts/c?wait=9", order("u", ""));
        List<String> calls = new ArrayList<>(List.of(
                "PUT /v1/checkouts/CARD/refunds/r {'seller':'s','amount':1}",
                "PUT /v1/checkouts/c/refunds/r {'seller':'CARD','amount':1}",
                "PUT /v1/checkouts/c/refunds/r {'platform':'CARD','amount':1}",
                "PUT /v1/checkouts/c/full-refunds/r {'seller':'CARD'}"));
        for (Route route : world.machine("n0").routes()) {
            String call = route.method() + ' ' + route.path();
            NAME.matcher(call)
                    .results()
                    .forEach(name -> calls.add(
                            NAME.matcher(call.replace(name.group(), "CARD")).replaceAll("c") + " {}"));
        }
        StringBuilder replicated = new StringBuilder();
        world.wires().censorWith((_, _, packet) -> {
            replicated.append(new String(
                    Censor.without(packet, message -> message.type() != Message.Type.PEER),
                    StandardCharsets.ISO_8859_1));
            return packet;
        });
        Predicate<String> reachesTheLog = call -> {
            String[] words = call.replace("CARD", CARD).split(" ", 3);
            replicated.setLength(0);
            send(words[0], words[1], words[2]);
            time.passMs(100);
            return replicated.indexOf(CARD) >= 0;
        };

        assertThat(calls).noneMatch(reachesTheLog);
        assertThat("POST /v1/checkouts/id-CARD/cancel {}").matches(reachesTheLog);
    }

    @ParameterizedTest
    @ValueSource(strings = {"4222222222222", "30569309025904", "6205500000000000004", "42424242424242421230"})
    void aBareCardOfARareLengthIsRefusedUnlessItIsNamedAsSomethingElse(String card) {
        takes(
                "PUT",
                "/v1/checkouts/c?wait=9&until=authorized",
                order("u", ",'capture':'manual','metadata':{'tracking':'" + card + "'}"));
        takes("POST", "/v1/checkouts/c/legs/s/capture?wait=9", "{'id':'" + card + "'}");
        String refund = "{'seller':'s','amount':1,'refund_reason':'%s " + card + "'}";
        takes("PUT", "/v1/checkouts/c/refunds/a", refund.formatted("Paket"));

        refuses("PUT", "/v1/checkouts/c/refunds/b", refund.formatted("paid with"), "card number");
        refuses("PUT", "/v1/checkouts/d", order("u", ",'metadata':{'note':'" + card + "'}"), "card number");
        refuses("PUT", "/v1/checkouts/d", order("u", ",'metadata':{'card':'" + card + " 12/30'}"), "card number");
        for (String words : List.of("Visa", "card details:", "Diners Club", "creditcard")) {
            refuses("PUT", "/v1/payout-holds/h", "{'reason':'" + words + ' ' + card + "'}", "card number");
        }
        for (String name : List.of("credit_card", "card_details", "creditCardNumber")) {
            refuses("PUT", "/v1/checkouts/d", order("u", ",'metadata':{'" + name + "':'" + card + "'}"), "card number");
        }
    }

    @Test
    void lengthsAreInCharacters() {
        String hold = "/v1/sellers/s/payout-holds/h";
        refuses("PUT", hold, "{'reason':'%s'}".formatted("😀".repeat(501)), "at most 500 characters");
        refuses("PUT", hold, "{'reason':'cut \\ud83d'}", "half of a surrogate pair");
        refuses("PUT", hold, "{'reason':'two\\nlines'}", "one line");
        refuses("PUT", hold, "{'reason':' '}", "blank");
        takes("PUT", hold, "{'reason':'\\t%s'}".formatted("😀".repeat(499)));
        refuses("PUT", "/v1/checkouts/c", order("u", ",'metadata':{'_ga':'1'}"), "start with a letter or digit");
        Reply resolved = send(
                "POST",
                "/v1/reconciliation/breaks/b1-1/resolve",
                "{'resolution':'seller','note':'%s'}".formatted("😀".repeat(500)));
        assertThat(resolved.status()).isEqualTo(404);
    }

    @Test
    void aTimeIsTakenAsItArrivesInAQuery() {
        String journal = "/v1/journal?from=";
        takes("GET", journal + "2027-01-01T00:00:00+01:00", "");
        takes("GET", journal + "2027-01-01%2000:00:00-0500", "");
        takes("GET", journal + "2027-01-01t00:00z", "");
        refuses("GET", journal + "2027-01-01T00:00:00", "", "needs Z or an offset");
        refuses("GET", journal + "2027-02-30", "", "doesn't exist");
        takes("GET", "/v1/search/checkouts?gateway_operation=a;b", "");
    }

    @Test
    void aReturnUrlMayBeAnAppsOrInAnyScript() {
        String secure = ",'three_d_secure':{'return_url':'%s'}";
        takes("PUT", "/v1/checkouts/app", order("u", secure.formatted("example.shop:/paid")));
        assertThat(takes("PUT", "/v1/checkouts/web", order("u", secure.formatted("https://bücher.example/für")))
                        .toString())
                .contains("https://xn--bcher-kva.example/f%C3%BCr");
        refuses("PUT", "/v1/checkouts/c", order("u", secure.formatted("/paid")), "absolute URL");
        refuses("PUT", "/v1/checkouts/c", order("u", secure.formatted("https://s/a b")), "has a space");
        refuses("PUT", "/v1/webhooks/w", "{'url':'https://s/%s'}".formatted("a".repeat(2000)), "at most 2000");
    }
}

package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.gatewaysimulator.model.Weather;

class PagedSearchTest {
    private final ApiWorld api = new ApiWorld();

    /** Each order has two records before the first page, and all of them change after it. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        automatic | PUT %s/refunds/a {'seller':'s','amount':1} | PUT %s/refunds/b {'seller':'s','amount':1} | false
        manual    | POST %s/legs/t/cancel                      | POST %s/legs/s/capture {'id':'p'}          | false
        manual    | POST %s/legs/t/cancel                      | POST %s/legs/s/capture {'id':'p'}          | true
        """)
    void ordersThatChangeBetweenPagesAreEachShownOnce(String capture, String before, String between, boolean stayOpen) {
        List<String> ids =
                IntStream.range(0, 20).mapToObj(number -> "c" + number).toList();
        for (String id : ids) {
            api.takes(ApiWorld.order(id, 9, "'payment_method':'t','capture':'" + capture + "'")
                    .replace("}]", "},{'seller':'t','amount':9}]"));
        }
        changeAll(ids, before);
        String search = "GET /v1/search/checkouts?shopper=u&limit=6";
        Reply page = api.takes(search);
        if (stayOpen) {
            api.world.gateway().setWeather(Weather.parse("{\"silent\": true}"));
        }
        changeAll(ids, between);

        List<String> shown = new ArrayList<>(idsOn(page));
        while (page.body().path("more").asBoolean()) {
            page = api.takes(search + "&after=" + page.text("next"));
            shown.addAll(idsOn(page));
        }
        assertThat(shown).containsExactlyInAnyOrderElementsOf(ids);
    }

    private void changeAll(List<String> ids, String call) {
        ids.forEach(id -> api.takes(call.formatted("/v1/checkouts/" + id)));
        api.time.passMs(1000);
    }

    private static List<String> idsOn(Reply page) {
        return page.body()
                .path("checkouts")
                .valueStream()
                .map(each -> each.path("id").asString())
                .toList();
    }
}

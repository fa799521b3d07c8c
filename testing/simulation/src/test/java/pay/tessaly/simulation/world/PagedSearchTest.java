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

        assertThat(idsFrom(page, search, "checkouts")).containsExactlyInAnyOrderElementsOf(ids);
    }

    @ParameterizedTest
    @CsvSource({"checkouts, /v1/search/checkouts?shopper=u&limit=2, 8", "refunds, /v1/checkouts/sold/refunds?limit=2, 7"
    })
    void soAreThoseThatWereOpenAtTheFirstPage(String list, String path, int count) {
        api.takes(ApiWorld.order("sold", 900, "'payment_method':'t'"));
        api.world.gateway().setWeather(Weather.parse("{\"latency_ms\": {\"p50\": 1500, \"p99\": 1500}}"));
        for (int each = 0; each < 7; each++) {
            api.takes(ApiWorld.order("c" + each, 9, "'payment_method':'t'").replace("?wait=2", ""));
            api.takes("PUT /v1/checkouts/sold/refunds/r" + each + " {'seller':'s','amount':1}");
        }
        Reply page = api.takes("GET " + path);
        assertThat(page.body().path(list).path(1).path("status").asString()).isEqualTo("pending");
        api.time.passMs(15_000);

        assertThat(idsFrom(page, "GET " + path, list)).hasSize(count).doesNotHaveDuplicates();
    }

    private List<String> idsFrom(Reply page, String call, String list) {
        List<String> ids = new ArrayList<>();
        page.body().path(list).forEach(each -> ids.add(each.path("id").asString()));
        if (page.body().path("more").asBoolean()) {
            ids.addAll(idsFrom(api.takes(call + "&after=" + page.text("next")), call, list));
        }
        return ids;
    }

    private void changeAll(List<String> ids, String call) {
        ids.forEach(id -> api.takes(call.formatted("/v1/checkouts/" + id)));
        api.time.passMs(1000);
    }
}

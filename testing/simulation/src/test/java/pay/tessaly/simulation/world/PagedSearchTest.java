package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.engine.shard.ShardKinds;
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

    @ParameterizedTest
    @CsvSource({
        "checkouts, /v1/search/checkouts?shopper=u&, 0",
        "checkouts, /v1/search/checkouts?shopper=u&, 1500",
        "refunds, /v1/checkouts/%s/refunds?, 0",
        "refunds, /v1/checkouts/%s/refunds?, 1500"
    })
    void andThoseThatSplitsMoveBetweenPages(String list, String path, int latencyMs) {
        List<String> sold = List.of("a", "b", "c", "d");
        sold.forEach(
                id -> api.takes(ApiWorld.order(id, 900, "'payment_method':'t'").replace("'u'", "'other'")));
        for (int each = 0; each < 30; each++) {
            if (each == 10 && latencyMs > 0) {
                api.time.passMs(2000);
                api.world
                        .gateway()
                        .setWeather(
                                Weather.parse("{\"latency_ms\": {\"p50\": %d, \"p99\": %<d}}".formatted(latencyMs)));
            }
            api.takes(ApiWorld.order("c" + each, 9, "'payment_method':'t'").replace("?wait=2", ""));
            for (String id : sold) {
                api.takes("PUT /v1/checkouts/" + id + "/refunds/r" + each + " {'seller':'s','amount':1}");
            }
        }
        api.time.passMs(latencyMs > 0 ? 0 : 2000);
        List<String> calls = sold.stream()
                .map(id -> "GET " + path.replace("%s", id) + "limit=9")
                .toList();
        List<Reply> first = calls.stream().map(api::takes).toList();
        splitInto(4);
        List<Reply> second = IntStream.range(0, calls.size())
                .mapToObj(each ->
                        api.takes(calls.get(each) + "&after=" + first.get(each).text("next")))
                .toList();
        splitInto(16);

        for (int each = 0; each < calls.size(); each++) {
            List<String> ids = idsFrom(second.get(each), calls.get(each), list);
            first.get(each)
                    .body()
                    .path(list)
                    .forEach(item -> ids.add(item.path("id").asString()));
            assertThat(ids).doesNotHaveDuplicates().hasSize(30);
        }
    }

    private void splitInto(int count) {
        api.takes("PUT /v1/cluster/checkout-shards {'count':" + count + '}');
        assertThat(api.time.passUntil(
                        () -> api.world
                                        .placement()
                                        .orElseThrow()
                                        .shards(ShardKinds.CHECKOUT)
                                        .size()
                                == count,
                        300_000))
                .isTrue();
        api.time.passMs(20_000);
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

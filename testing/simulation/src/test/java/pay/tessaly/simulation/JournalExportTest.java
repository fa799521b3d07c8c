package pay.tessaly.simulation;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** A large page is written over several turns of its reactor. A page of 100 takes one, and is the reference here. */
class JournalExportTest {
    private static final int CHECKOUTS = 20;
    private static final int LEGS = 50;

    private final World world = new World(new Timeline(1, null), new Shape(3, 0, 1, 2, 2, 600, 86_400_000, 0));

    @BeforeEach
    void sell() {
        world.found();
        String sale = IntStream.range(0, LEGS)
                .mapToObj("{\"seller\": \"s%d\", \"amount\": 500}"::formatted)
                .collect(joining(
                        ",",
                        "{\"shopper\": \"u\", \"currency\": \"USD\", \"payment_method\": \"tok\", \"legs\": [",
                        "]}"));
        for (int number = 0; number < CHECKOUTS; number++) {
            Reply reply = world.client().await("PUT", "/v1/checkouts/c" + number + "?wait=5", sale);
            assertThat(reply.text("status")).isEqualTo("completed");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {249, 250, 251, 500, 10_000})
    void pagesOfAnySizeHoldTheSameEntries(int limit) {
        assertThat(export(limit)).hasSize(CHECKOUTS * LEGS).containsExactlyInAnyOrderElementsOf(export(100));
    }

    @Test
    void pagesThatAreWrittenTogetherDontMix() {
        String target = "/v1/journal?limit=10000";
        int together = 100;
        List<Reply> replies = new ArrayList<>();
        for (int call = 0; call < together; call++) {
            world.client().call(world.machine("n0"), "GET", target, "", replies::add);
        }
        world.time().passUntil(() -> replies.size() == together, 10_000);

        assertThat(replies)
                .hasSize(together)
                .extracting(Reply::body)
                .containsOnly(world.client().get(target));
    }

    private List<JsonNode> export(int limit) {
        List<JsonNode> entries = new ArrayList<>();
        String after = "";
        for (boolean more = true; more; ) {
            JsonNode page = world.client().get("/v1/journal?limit=" + limit + "&after=" + after);
            page.path("entries").forEach(entries::add);
            after = page.path("next").asString();
            more = page.path("more").asBoolean();
        }
        return entries;
    }
}

package pay.tessaly.load.traffic;

import java.util.HashMap;
import java.util.Map;
import pay.tessaly.load.history.Totals;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Small steps of reading the nodes' answers. Each throws a {@link RuntimeException} on a wrong shape. */
final class Json {
    /** The default pool of buffers is one queue, on which all workers would contend. */
    static final JsonMapper MAPPER = new JsonMapper(JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .build());

    private Json() {}

    static void expect(JsonToken actual, JsonToken expected) {
        if (actual != expected) {
            throw new IllegalArgumentException("expected " + expected + " and found " + actual);
        }
    }

    static long whole(JsonParser parser) {
        expect(parser.currentToken(), JsonToken.VALUE_NUMBER_INT);
        return parser.getLongValue();
    }

    static Totals totals(JsonNode object) {
        return new Totals(
                object.required("debits").longValue(),
                object.required("credits").longValue());
    }

    static Totals account(byte[] body) {
        JsonNode account = MAPPER.readTree(body);
        Totals totals = totals(account);
        if (account.required("balance").longValue() != totals.balance()) {
            throw new IllegalArgumentException("balance is not credits less debits");
        }
        return totals;
    }

    static Map<String, Totals> trialBalance(byte[] body) {
        Map<String, Totals> byCurrency = new HashMap<>();
        for (JsonNode row : MAPPER.readTree(body).required("currencies")) {
            byCurrency.merge(row.required("currency").stringValue(), totals(row), Totals::plus);
        }
        return byCurrency;
    }
}

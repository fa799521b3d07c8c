package pay.tessaly.api.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.engine.json.Json;
import tools.jackson.databind.node.ObjectNode;

class AssessmentTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'lag_ms':500                                                                  |
            'lag_ms':500,'totals_match':false,'open_breaks':2                             | totals_differ open_breaks
            'lag_ms':500,'feeds':[{},{'balances':[{'currency':'USD','amount':-1}]}]       | overdrawn
            'lag_ms':500,'feeds':[{'balances':[{'currency':'USD','amount':0}]}]           |
            'lag_ms':500,'feeds':[{},{'problem':'it answers 500'}]                        | feed_unreadable
            'lag_ms':500,'feeds':[{'position':9,'balances_up_to':8}]                      | behind
            'lag_ms':30001                                                                | behind
            'feeds':[]                                                                    | behind
            """)
    void onlyFiguresThatAreCurrentAndSoundAreReconciled(String fields, String causes) {
        ObjectNode status = Json.MAPPER.createObjectNode().put("totals_match", true);
        status.setAll((ObjectNode) Json.MAPPER.readTree("{" + fields.replace('\'', '"') + "}"));

        Assessment.addTo(status);

        assertThat(String.join(" ", status.path("objections").findValuesAsString("cause")))
                .isEqualTo(causes == null ? "" : causes);
        assertThat(status.path("reconciled").asBoolean()).isEqualTo(causes == null);
    }
}

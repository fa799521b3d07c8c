package pay.tessaly.cli.payments;

import java.util.HashMap;
import java.util.Map;
import pay.tessaly.client.RefundNote;
import picocli.CommandLine.Option;

/** What is kept with a refund. */
final class RefundNoteOptions {
    @Option(names = "--reason", paramLabel = "TEXT", description = "Why it is given back.")
    private String reason = "";

    @Option(names = "--metadata", paramLabel = "NAME=VALUE", description = "A label of your own. It can be repeated.")
    private Map<String, String> metadata = new HashMap<>();

    String toJson(Map<String, Object> fields) {
        return new RefundNote(reason, metadata).toJson(fields);
    }
}

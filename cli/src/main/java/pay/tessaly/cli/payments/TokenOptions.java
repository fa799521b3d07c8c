package pay.tessaly.cli.payments;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.client.Order;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/** The card that an order or a later attempt pays with. */
final class TokenOptions {
    @Option(
            names = "--token",
            paramLabel = "TOKEN",
            description =
                    "The gateway's token for the card, unless --funding pays for everything. The simulated gateway takes any.")
    private String token = "";

    @Option(
            names = "--token-at",
            paramLabel = "GATEWAY=TOKEN",
            description = "In place of --token. Repeat it for each gateway, in the order of preference.")
    private Map<String, String> tokens = new LinkedHashMap<>();

    String token() {
        return token;
    }

    List<Order.PaymentMethod> methods() {
        return tokens.entrySet().stream()
                .map(each -> new Order.PaymentMethod(each.getKey(), each.getValue()))
                .toList();
    }

    String toJson() {
        if (token.isEmpty() == tokens.isEmpty()) {
            throw CommandFailure.misuse("give either --token or --token-at");
        }
        return JsonMapper.shared()
                .writeValueAsString(
                        token.isEmpty() ? Map.of("payment_methods", methods()) : Map.of("payment_method", token));
    }
}

package pay.tessaly.gatewaysimulator.rules;

import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import pay.tessaly.gatewaysimulator.model.ControlJson;
import pay.tessaly.gatewaysimulator.model.OperationType;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** A valid request for an operation. Fields that its type doesn't have are empty. */
record Order(OperationType type, long amount, String currency, String parentId, String paymentMethod, Labels labels) {
    private static final int REFERENCE_CHARS_MAX = 200;
    private static final int TEXT_CHARS_MAX = 500;
    private static final int URL_CHARS_MAX = 2048;
    private static final int METADATA_MAX = 10;

    static Order parse(OperationType type, byte[] json, boolean oneCapture) {
        JsonNode body = tree(json);
        String reference = reference(body);
        String destination = type == OperationType.PAYOUT ? text(body, "destination") : returnUrl(body);
        var labels = new Labels(reference, destination, metadata(body.path("metadata")));
        return switch (type) {
            case AUTHORIZATION ->
                new Order(
                        type, amount(body), currency(body), "", text(body, "payment_method"), with(labels, "checkout"));
            case CAPTURE ->
                new Order(
                        type,
                        amount(body),
                        "",
                        text(body, "authorization"),
                        "",
                        oneCapture ? labels : with(labels, "seller"));
            case VOID -> new Order(type, 0, "", text(body, "authorization"), "", labels);
            case REFUND -> new Order(type, amount(body), "", text(body, "capture"), "", labels);
            case PAYOUT -> new Order(type, amount(body), currency(body), "", "", with(labels, "payout"));
            case CHARGEBACK, PAYOUT_RETURN, CHARGEBACK_REVERSAL, FEE, FEE_REVERSAL, BANK_TRANSFER, RESERVE_HOLD ->
                throw new IllegalArgumentException("No caller orders a " + type);
        };
    }

    static JsonNode tree(byte[] json) {
        try {
            return ControlJson.MAPPER.readTree(json);
        } catch (JacksonException e) {
            throw Refusal.badRequest("the body is not JSON");
        }
    }

    static String reference(JsonNode body) {
        return text(body.path("reference"), "reference", REFERENCE_CHARS_MAX);
    }

    private static String returnUrl(JsonNode body) {
        if (!body.has("return_url")) {
            return "";
        }
        String url = text(body.path("return_url"), "return_url", URL_CHARS_MAX);
        if (!url.matches("[!-~]+")) {
            throw Refusal.badRequest("return_url must be printable ASCII");
        }
        return url;
    }

    private static Labels with(Labels labels, String requiredKey) {
        if (!labels.metadata().containsKey(requiredKey)) {
            throw Refusal.badRequest("metadata." + requiredKey + " is required");
        }
        return labels;
    }

    private static SortedMap<String, String> metadata(JsonNode object) {
        if (!object.isMissingNode() && (!object.isObject() || object.size() > METADATA_MAX)) {
            throw Refusal.badRequest("metadata must be an object of up to " + METADATA_MAX + " strings");
        }
        SortedMap<String, String> metadata = new TreeMap<>();
        for (var entry : object.properties()) {
            if (entry.getKey().length() > TEXT_CHARS_MAX) {
                throw Refusal.badRequest("a metadata key is over " + TEXT_CHARS_MAX + " characters");
            }
            metadata.put(entry.getKey(), text(entry.getValue(), "a metadata value", TEXT_CHARS_MAX));
        }
        return metadata;
    }

    private static long amount(JsonNode body) {
        JsonNode amount = body.path("amount");
        if (!amount.isIntegralNumber() || !amount.canConvertToLong() || amount.longValue() < 1) {
            throw Refusal.badRequest("amount must be a whole number of at least 1");
        }
        return amount.longValue();
    }

    private static String currency(JsonNode body) {
        String currency = text(body, "currency").toUpperCase(Locale.ROOT);
        if (currency.length() != 3 || !currency.chars().allMatch(letter -> letter >= 'A' && letter <= 'Z')) {
            throw Refusal.badRequest("currency must be three letters");
        }
        return currency;
    }

    private static String text(JsonNode body, String field) {
        return text(body.path(field), field, TEXT_CHARS_MAX);
    }

    static String text(JsonNode value, String name, int charsMax) {
        if (!value.isString()
                || value.stringValue().isEmpty()
                || value.stringValue().length() > charsMax) {
            throw Refusal.badRequest(name + " must be a string of 1 to " + charsMax + " characters");
        }
        return value.stringValue();
    }
}

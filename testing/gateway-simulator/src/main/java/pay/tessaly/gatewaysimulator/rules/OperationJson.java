package pay.tessaly.gatewaysimulator.rules;

import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import pay.tessaly.gatewaysimulator.model.ControlJson;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import tools.jackson.core.JsonGenerator;

/** Writes operations as the protocol shows them. */
record OperationJson(Book book) {
    /** The answer to a write: 202 until it is decided. */
    Response answer(Operation operation) {
        OperationStatus status = book.status(operation);
        byte[] body = object(json -> fields(json, operation, status));
        return new Response(
                status == OperationStatus.PENDING || status == OperationStatus.REQUIRES_ACTION ? 202 : 200,
                Headers.JSON,
                body);
    }

    /** @param listedUpToUs captures that were made later are left out */
    Response read(Operation operation, long listedUpToUs) {
        return new Response(200, Headers.JSON, object(json -> {
            fields(json, operation, book.status(operation));
            json.writeStringProperty(
                    "created_at",
                    Instant.ofEpochMilli(operation.createdUs() / 1000).toString());
            if (operation.type() == OperationType.AUTHORIZATION) {
                array(
                        json,
                        "captures",
                        book.captures(operation).stream()
                                .filter(capture -> capture.createdUs() <= listedUpToUs)
                                .toList());
            }
        }));
    }

    Response list(List<Operation> operations) {
        return new Response(200, Headers.JSON, object(json -> array(json, "operations", operations)));
    }

    Response holds(int asked) {
        int page = Math.max(asked, book.log.firstPage());
        return new Response(200, Headers.JSON, object(json -> {
            json.writeArrayPropertyStart("references");
            book.log.page(page).stream()
                    .filter(book::isOpenHold)
                    .forEach(hold -> json.writeString(hold.labels().reference()));
            json.writeEndArray();
            if (page + 1 < book.log.pages()) {
                json.writeStringProperty("next", Integer.toString(page + 1));
            }
        }));
    }

    Response closed(String key, List<Operation> operations) {
        return new Response(
                200,
                Headers.JSON,
                object(json -> array(json.writeStringProperty("closed", key), "operations", operations)));
    }

    byte[] event(Operation operation, OperationStatus shown) {
        return object(json -> {
            json.writeObjectPropertyStart("operation");
            fields(json, operation, shown);
            json.writeEndObject();
        });
    }

    private void array(JsonGenerator json, String name, List<Operation> operations) {
        json.writeArrayPropertyStart(name);
        for (Operation operation : operations) {
            json.writeStartObject();
            fields(json, operation, book.status(operation));
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private void fields(JsonGenerator json, Operation operation, OperationStatus status) {
        Labels labels = operation.labels();
        json.writeStringProperty("id", book.ids.id(operation.handle()))
                .writeStringProperty("type", operation.type().label())
                .writeStringProperty("reference", labels.reference())
                .writeStringProperty("status", status.label())
                .writeNumberProperty("amount", operation.amount())
                .writeStringProperty("currency", operation.currency());
        if (operation.parent() != 0) {
            json.writeStringProperty("parent", book.ids.id(operation.parent()));
        }
        if (status == OperationStatus.DECLINED) {
            json.writeStringProperty("decline_code", operation.decline().name().toLowerCase(Locale.ROOT));
        }
        if (status == OperationStatus.REQUIRES_ACTION) {
            json.writeStringProperty("action_url", book.address + Challenges.PREFIX + book.ids.id(operation.handle()));
        }
        if (status == OperationStatus.SUCCEEDED && operation.hasTimeOfPass()) {
            json.writeStringProperty(
                    "passed_at",
                    Instant.ofEpochMilli(operation.decidedUs() / 1000).toString());
        }
        if (status == OperationStatus.SUCCEEDED && operation.type() == OperationType.AUTHORIZATION && book.holdUs > 0) {
            json.writeStringProperty(
                    "capture_before",
                    Instant.ofEpochMilli((operation.createdUs() + book.holdUs) / 1000)
                            .toString());
        }
        json.writeObjectPropertyStart("metadata");
        labels.metadata().forEach(json::writeStringProperty);
        json.writeEndObject();
    }

    private static byte[] object(Consumer<JsonGenerator> contents) {
        var bytes = new ByteArrayOutputStream(320);
        try (JsonGenerator json = ControlJson.MAPPER.createGenerator(bytes)) {
            json.writeStartObject();
            contents.accept(json);
            json.writeEndObject();
        }
        return bytes.toByteArray();
    }
}

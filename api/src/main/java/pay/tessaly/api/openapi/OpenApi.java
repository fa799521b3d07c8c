package pay.tessaly.api.openapi;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import pay.tessaly.api.Route;
import pay.tessaly.api.Scope;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * Makes the OpenAPI document. Paths, their parameters and who may call them come from the routes themselves, and the
 * rest from the YAML files of this package, whose form {@code document.yaml} explains.
 */
public final class OpenApi {
    private static final List<String> AREAS = List.of(
            "payments",
            "support",
            "legs",
            "funding",
            "ledger",
            "payout-runs",
            "reconciliation",
            "events",
            "audit",
            "approvals",
            "risk",
            "gateways",
            "operations",
            "console");
    static final String SCHEMAS = "#/components/schemas/";

    private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\w+)}");
    private static final YAMLMapper YAML = YAMLMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private static final ObjectNode FRAME = read("document");
    private static final ObjectNode CALLS = YAML.createObjectNode();

    /** By the routes' names, since a simulation starts thousands of nodes in one process. */
    private static final Map<List<String>, Response> MADE = new ConcurrentHashMap<>();

    static {
        for (String area : AREAS) {
            ObjectNode file = read(area);
            file.path("calls").forEach(call -> call.asObject().putArray("tags").add(area));
            CALLS.setAll(file.path("calls").asObject());
            FRAME.withObject("/components/schemas").setAll(file.path("schemas").asObject());
        }
        ListedValues.addTo(FRAME.withObject("/components/schemas"));
    }

    private OpenApi() {}

    /** Serves the document for these routes and itself. It is made now, since that takes too long for a reactor. */
    public static Route route(List<Route> others) {
        Route self = new Route("GET", "/openapi.json", Route.Access.OPEN, _ -> {});
        List<Route> all = Stream.concat(others.stream(), Stream.of(self)).toList();
        Response response = MADE.computeIfAbsent(
                all.stream().map(OpenApi::nameOf).toList(),
                _ -> new Response(200, Headers.JSON, document(all).toString().getBytes(UTF_8)));
        return self.handledBy(exchange -> exchange.respond(response));
    }

    /**
     * The route, refusing any query parameter or body that its description doesn't have. A client that sends an amount
     * with a capture, or a date with a balance, must not get the whole hold or today's figure.
     */
    public static Route strict(Route route) {
        if (!route.path().startsWith("/v1/") || route.access() == Route.Access.GATEWAY) {
            return route;
        }
        JsonNode call = CALLS.path(nameOf(route));
        Set<String> parameters = Stream.concat(
                        call.path("query").valueStream(),
                        call.path("parameters")
                                .valueStream()
                                .filter(parameter ->
                                        parameter.path("in").asString().equals("query"))
                                .map(parameter -> parameter.path("name")))
                .map(JsonNode::asString)
                .collect(Collectors.toSet());
        boolean takesBody = call.has("body");
        return route.handledBy(exchange -> {
            exchange.target().requireOnly(parameters);
            if (!takesBody && exchange.request().body().length > 0) {
                exchange.body(Set.of());
            }
            route.handler().accept(exchange);
        });
    }

    /** Each call that the files describe, as its method and path. */
    public static List<String> described() {
        return List.copyOf(CALLS.propertyNames());
    }

    private static String nameOf(Route route) {
        return route.method() + ' ' + route.path();
    }

    /** A route that no file describes is listed all the same, and OpenApiIT fails on it. */
    private static ObjectNode document(List<Route> routes) {
        ObjectNode document = FRAME.deepCopy();
        for (Route route : routes) {
            ObjectNode call =
                    CALLS.get(nameOf(route)) instanceof ObjectNode known ? known.deepCopy() : YAML.createObjectNode();
            document.withObjectProperty("paths")
                    .withObjectProperty(route.path())
                    .set(route.method().toLowerCase(Locale.ROOT), operation(route, call));
        }
        for (JsonNode reference : document.findParents("$ref")) {
            String name = reference.path("$ref").asString();
            reference.asObject().put("$ref", name.startsWith("#") ? name : SCHEMAS + name);
        }
        return document;
    }

    private static ObjectNode operation(Route route, ObjectNode call) {
        ArrayNode parameters = call.withArrayProperty("parameters");
        PLACEHOLDER.matcher(route.path()).results().forEach(placeholder -> {
            ObjectNode parameter = parameters.addObject().put("name", placeholder.group(1));
            JsonNode schema = call.path("path").path(placeholder.group(1));
            parameter.put("in", "path").put("required", true).set("schema", schema.isObject() ? schema : named("Id"));
        });
        call.path("query")
                .forEach(name -> parameters.addObject().put("$ref", "#/components/parameters/" + name.asString()));
        headersOf(route, call).forEach(name -> parameters.addObject().put("$ref", "#/components/parameters/" + name));
        if (call.has("body")) {
            content(
                    call.putObject("requestBody")
                            .put("required", !call.path("bodiless").asBoolean(false)),
                    call.path("body"));
        }
        ObjectNode responses = call.putObject("responses");
        call.path("answers")
                .forEachEntry((status, answer) -> content(
                        responses.putObject(status).put("description", status.equals("202") ? "Not final yet" : "Done"),
                        answer));
        responses.putObject("default").put("$ref", "#/components/responses/Problem");
        if (route.access() == Route.Access.OPEN || route.access() == Route.Access.GATEWAY) {
            call.putArray("security");
        } else {
            String scopes = Stream.of(Scope.values())
                    .filter(scope -> scope.allows(route))
                    .map(Scope::label)
                    .collect(Collectors.joining(", "));
            call.put("description", (call.path("description").asString("") + " Scopes: " + scopes + ".").strip());
        }
        return call.remove(List.of("path", "query", "headers", "body", "bodiless", "answers"));
    }

    private static List<String> headersOf(Route route, JsonNode call) {
        List<String> names = new ArrayList<>();
        call.path("headers").forEach(name -> names.add(name.asString()));
        if (route.method().equals("GET")
                || route.access() == Route.Access.GATEWAY
                || route.access() == Route.Access.SETUP) {
            return names;
        }
        if (route.access() == Route.Access.ADMIN) {
            names.addAll(List.of("settingsVersion", "requestId"));
        }
        names.add("actor");
        return names;
    }

    /** @param types a schema's name or a media type, or a list of them */
    private static void content(ObjectNode message, JsonNode types) {
        for (JsonNode each : types.isArray() ? types : List.of(types)) {
            String type = each.asString();
            ObjectNode content = message.withObjectProperty("content");
            if (type.contains("/")) {
                content.putObject(type);
                if (type.equals("text/csv")) {
                    message.withObject("/headers/Next-Cursor").put("$ref", "#/components/headers/NextCursor");
                }
            } else {
                content.putObject("application/json").set("schema", named(type));
            }
        }
    }

    private static ObjectNode named(String schema) {
        return YAML.createObjectNode().put("$ref", schema);
    }

    private static ObjectNode read(String name) {
        return YAML.readTree(Objects.requireNonNull(OpenApi.class.getResourceAsStream(name + ".yaml")))
                .asObject();
    }
}

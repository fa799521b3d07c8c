package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.networknt.schema.InputFormat;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.api.openapi.OpenApi;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.AdminClient.Answer;
import pay.tessaly.client.Approval;
import pay.tessaly.client.Era;
import pay.tessaly.client.Tessaly;
import pay.tessaly.client.TessalyException;
import pay.tessaly.client.Wait;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Holds the document that a running node serves against that node's answers, and against a public generator. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Alone
class OpenApiIT {
    private static final String JAVA =
            Path.of(System.getProperty("java.home"), "bin", "java").toString();
    private static final Path GENERATOR = Path.of(System.getProperty("openapi.generator"));
    private static final SchemaRegistry SCHEMAS = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);

    private Path folder;
    private Tpay up;
    private String url;
    private String key;
    private AdminClient node;
    private JsonNode document;

    @BeforeAll
    void start(@TempDir Path temporary) throws IOException, InterruptedException {
        folder = temporary;
        up = Tpay.up(folder);
        url = up.await("Nodes: +(\\S+)\\s");
        key = up.await("Key: +(\\S+)\\s");
        node = new AdminClient(URI.create(url), key);
        document = new AdminClient(URI.create(url), "none").get("/openapi.json").json();
    }

    @AfterAll
    void stop() {
        up.close();
    }

    /** First, because the tour has the gateway take payments back. */
    @Test
    @Order(0)
    void aGeneratedClientTakesAPaymentRefundsItAndPaysOut() throws Exception {
        Files.writeString(folder.resolve("openapi.json"), document.toString());
        String jar = GENERATOR.resolve("openapi-generator-cli.jar").toString();
        assertThat(java("-jar", jar, "validate", "-i", "openapi.json")).contains("No validation issues");
        java(
                "-jar",
                jar,
                "generate",
                "--input-spec=openapi.json",
                "--generator-name=java",
                "--library=native",
                "--output=sdk",
                "--global-property=apis,models,supportingFiles,apiTests=false,modelTests=false,apiDocs=false,modelDocs=false",
                "--additional-properties=invokerPackage=generated,apiPackage=generated.api,modelPackage=generated.model,"
                        + "openApiNullable=false,useJakartaEe=true");
        Path tour = Files.copy(
                resource("GeneratedClientTour.java"), folder.resolve("sdk/src/main/java/GeneratedClientTour.java"));

        assertThat(java("-cp", GENERATOR + "/*", tour.toString(), url)).contains("""
                checkout completed
                manual authorized
                cancel compensated canceled
                reuse 409
                declined requires_payment_method
                attempt completed
                reserve 2
                limited 409
                approval completed by admin
                debt debt_repaid debt_written_off
                schedule Mon 6
                refund fee 50
                payout paid
                payable 449999999900
                entries 3
                nodes 3
                changed after 412
                """);
    }

    @ParameterizedTest
    @CsvSource({
        "put, /v1/checkouts/{id}, Era Actor",
        "put, /v1/checkouts/{checkout}/refunds/{id}, Era Actor",
        "put, /v1/checkouts/{checkout}/full-refunds/{id}, Era Actor",
        "put, /v1/sellers/{seller}/payouts/{id}, Era Actor",
        "post, /v1/checkouts/{id}/legs/{seller}/capture, Request-Id Actor",
        "delete, /v1/payout-holds/{id}, Settings-Version Actor",
        "delete, /v1/sellers/{seller}/payout-holds/{id}, Settings-Version Actor",
        "put, /v1/webhooks/{id}, Settings-Version Request-Id Actor"
    })
    void theHeadersThatACallReadsAreDeclared(String method, String path, String names) {
        assertThat(document.path("paths")
                        .path(path)
                        .path(method)
                        .path("parameters")
                        .valueStream()
                        .map(each -> resolve(each).path("name").asString())
                        .filter(name -> name.startsWith("Tpay-"))
                        .map(name -> name.substring("Tpay-".length())))
                .containsExactly(names.split(" "));
    }

    @Test
    void soAreTheEvents() {
        JsonNode sent = document.at("/webhooks/event/post/requestBody");
        String event = "{\"id\": \"e\", \"type\": \"funds.released\", \"data\": {}}";
        assertThat(faults(sent, "application/json", event).toString()).contains("seller");
    }

    @Test
    void everyRouteIsDescribedAndNothingElse() {
        List<String> routes = new ArrayList<>();
        document.path("paths")
                .forEachEntry((path, methods) -> methods.propertyNames()
                        .forEach(method -> routes.add(method.toUpperCase(Locale.ROOT) + " " + path)));
        assertThat(routes)
                .as("the node's routes, against the YAML files of %s", OpenApi.class.getPackageName())
                .containsExactlyInAnyOrderElementsOf(OpenApi.described());
    }

    @Test
    void everyCallTakesAndAnswersWhatTheDocumentSays() throws Exception {
        Set<String> called = new HashSet<>();
        FirstAnswers calls = new FirstAnswers(node);
        String found = "";
        SoftAssertions softly = new SoftAssertions();
        askForApproval();
        String tomorrow = Instant.now().plus(Duration.ofDays(1)).toString();
        for (String line : Files.readAllLines(resource("api-tour.txt"))) {
            if (line.startsWith("await ")) {
                found = await(line.split(" ")[1], line.split(" ")[2]);
            } else if (!line.isEmpty() && !line.startsWith("#")) {
                called.add(check(
                        line.replace("FOUND", found).replace("SELF", url).replace("TOMORROW", tomorrow),
                        calls,
                        softly));
            }
        }
        softly.assertThat(called).as("the calls in api-tour.txt").containsAll(OpenApi.described());
        softly.assertAll();
    }

    @Test
    void noShardStartsWithoutAPeerThatRuns() throws Exception {
        Answer answer = new FirstAnswers(node).send("POST", "/v1/cluster/nodes/n3/start-without", "");
        assertThat(answer.status()).as(answer.text()).isEqualTo(409);
    }

    /** The tour has only the admin's key, which needs no approval. */
    private void askForApproval() throws Exception {
        String limited = node.send("POST", "/v1/keys", """
                {"name": "clerk", "scope": "payouts", "daily_amount": {"USD": 1}}""").json().path("key").asString();
        try (Tessaly clerk = new Tessaly(List.of(URI.create(url)), limited)) {
            Era era = clerk.era();
            assertThatThrownBy(() -> clerk.createPayout("approved", "p", era, "USD", 2, Wait.NONE))
                    .isInstanceOfSatisfying(
                            TessalyException.Rejected.class,
                            waiting -> assertThat(waiting.approval()).isNotEmpty());
            assertThat(clerk.listApprovals()).extracting(Approval::amount).contains(2L);
        }
    }

    private String await(String target, String pointer) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + Duration.ofMinutes(2).toNanos();
        while (true) {
            JsonNode value = node.get(target).json().at(pointer);
            if (!value.isMissingNode()) {
                return value.asString();
            }
            assertThat(System.nanoTime() < deadlineNanos)
                    .as("%s came to have %s", target, pointer)
                    .isTrue();
            Thread.sleep(100);
        }
    }

    /** Returns the call's method and path, as the document has them. */
    private String check(String line, FirstAnswers calls, SoftAssertions softly) throws InterruptedException {
        String[] parts = line.split(" ", 4);
        String method = parts[1];
        URI target = URI.create(parts[2]);
        String body = parts.length > 3 ? parts[3] : "";
        String path = document.path("paths").propertyNames().stream()
                .filter(template -> target.getPath().matches(template.replaceAll("\\{\\w+}", "[^/]+")))
                .findFirst()
                .orElseThrow(() -> new AssertionError("the document has no path for " + line));
        JsonNode operation = document.path("paths").path(path).path(method.toLowerCase(Locale.ROOT));
        if (target.getQuery() != null && !parts[0].equals("422")) {
            softly.assertThat(Stream.of(target.getQuery().split("&")).map(pair -> pair.split("=")[0]))
                    .as(line)
                    .isSubsetOf(operation
                            .path("parameters")
                            .valueStream()
                            .map(each -> resolve(each).path("name").asString())
                            .toList());
        }
        if (!body.isEmpty()) {
            softly.assertThat(faults(operation.path("requestBody"), "application/json", body))
                    .as("the body of %s", line)
                    .isEmpty();
            if (parts[0].startsWith("2")
                    && operation.at("/requestBody/required").asBoolean()) {
                softly.assertThat(calls.send(method, parts[2], "").status())
                        .as("%s with no body", line)
                        .isIn(400, 422);
            }
        } else if (parts[0].startsWith("2")) {
            softly.assertThat(operation.at("/requestBody/required").asBoolean(false))
                    .as("whether %s needs a body", line)
                    .isFalse();
        }

        Answer answer = calls.send(method, parts[2], body);

        String status = Integer.toString(answer.status());
        softly.assertThat(status).as("%s: %s", line, answer.text()).matches(parts[0].replace('x', '.'));
        JsonNode response = resolve(operation.path("responses").path(answer.status() < 300 ? status : "default"));
        softly.assertThat(faults(response, answer.header("content-type").split(";")[0], answer.text()))
                .as("the answer to %s: %s", line, answer.text())
                .isEmpty();
        return method + " " + path;
    }

    /** Stricter than the document: a field that it doesn't name is a fault too. */
    private List<?> faults(JsonNode message, String mediaType, String text) {
        if (message.isMissingNode()
                || !(text.isEmpty() || message.path("content").has(mediaType))) {
            return List.of("the document has no such message of type " + mediaType);
        }
        if (!(message.path("content").path(mediaType).path("schema") instanceof ObjectNode schema)) {
            return List.of();
        }
        ObjectNode root = schema.deepCopy();
        root.withObject("/components")
                .set("schemas", document.at("/components/schemas").deepCopy());
        root.findParents("$ref").forEach(use -> use.asObject().put("unevaluatedProperties", false));
        root.findValues("allOf")
                .forEach(parts -> parts.forEach(part -> part.asObject().remove("unevaluatedProperties")));
        return SCHEMAS.getSchema(root).validate(text, InputFormat.JSON);
    }

    private JsonNode resolve(JsonNode part) {
        return part.has("$ref") ? document.at(part.path("$ref").asString().substring(1)) : part;
    }

    private String java(String... arguments) throws IOException, InterruptedException {
        Map<String, String> environment = Map.of("TPAY_KEY", key, "JDK_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1");
        return Tpay.startProgram(JAVA, folder, environment, arguments).expectExit(0);
    }

    private static Path resource(String name) throws Exception {
        return Path.of(OpenApiIT.class.getResource(name).toURI());
    }
}

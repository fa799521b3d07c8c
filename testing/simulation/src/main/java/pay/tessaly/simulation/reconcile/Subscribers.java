package pay.tessaly.simulation.reconcile;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.engine.secret.WebhookSecret;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Follows the event feed, and receives webhooks unreliably, refusing some until the end. The feed has each outcome once, and the webhook at least once. */
public final class Subscribers implements Scenario {
    private static final JsonMapper JSON = new JsonMapper();
    private static final String SECRET = "whsec_c3Vic2NyaWJlcnNzdWJzY3JpYmVyczI0";
    private static final String FEED = "/v1/events?limit=7&after=";

    private final World world;
    private final Trade trade;
    private final List<JsonNode> followed = new ArrayList<>();
    private final Set<JsonNode> received = new HashSet<>();
    private final Set<JsonNode> earlier = new HashSet<>();
    private String cursor = "";
    private final Set<String> refused = new HashSet<>();
    private final int refusesOneIn;
    private final boolean foundedByOldRelease;
    private final boolean getsAuditRecords;
    private boolean refusing = true;
    private boolean reading;

    /** Adds its webhook and then starts the traffic. It lets time pass, so it is made before any fault is drawn. */
    public Subscribers(World world) {
        this.world = world;
        foundedByOldRelease = world.build() == FeatureLevel.V0_2;
        getsAuditRecords = world.build().atLeast(FeatureLevel.V0_7);
        refusesOneIn = world.time().any(List.of(2, 10, Integer.MAX_VALUE));
        world.receiveWebhooks(this::receive);
        Trade.readAll(world, FEED, "", "events").forEach(event -> earlier.add(event.path("id")));
        Reply added = world.client()
                .await("PUT", "/v1/webhooks/shop", "{\"url\": \"http://shop/hooks\", \"secret\": \"" + SECRET + "\"}");
        Violation.unless(added.isSuccess(), "the webhook wasn't added: %s", added);
        trade = new Trade(world);
        world.time().repeat(400, world::isFaulty, this::readOn);
    }

    private void receive(Request request, Consumer<Response> respond) {
        long sentMs = Long.parseLong(requireNonNull(request.headers().get("webhook-timestamp"))) * 1000;
        Violation.unless(new WebhookSecret(SECRET).hasSigned(request, sentMs), "a webhook's signature is wrong");
        String id = requireNonNull(request.headers().get("webhook-id"));
        if (isOptional(JSON.readTree(request.body()))) {
            respond.accept(new Response(204, Headers.NONE, new byte[0]));
            return;
        }
        if (refusing && id.hashCode() % refusesOneIn == 0) {
            refused.add(id);
            respond.accept(new Response(400, Headers.NONE, new byte[0]));
            return;
        }
        boolean fails = world.isFaulty() && world.time().chance(0.2);
        if (!fails) {
            received.add(JSON.readTree(request.body()));
        }
        if (!fails || world.time().chance(0.8)) {
            respond.accept(new Response(fails ? 500 : 204, Headers.NONE, new byte[0]));
        }
    }

    private void readOn() {
        if (!reading) {
            reading = true;
            world.client().call("GET", FEED + cursor, "", reply -> {
                reading = false;
                Violation.unless(reply.isSuccess() || reply.isRetriable(), "events can't be followed: %s", reply);
                reply.body().path("events").forEach(followed::add);
                cursor = reply.body().path("next").asString(cursor);
            });
        }
    }

    @Override
    public String unfinished() {
        return reading ? "events are still being read" : trade.unfinished();
    }

    @Override
    public void inspect() {
        followed.addAll(Trade.readAll(world, FEED, cursor, "events"));
        Violation.unless(
                followed.stream().map(event -> event.path("id")).distinct().count() == followed.size(),
                "the feed repeats an event");
        followed.removeIf(event -> !isDue(event));
        Set<JsonNode> outcomes =
                followed.stream().map(event -> event.path("data")).collect(Collectors.toSet());
        trade.endings()
                .values()
                .forEach(ending -> Violation.unless(
                        outcomes.contains(ending.body())
                                || Amendments.explain(ending.body(), followed, foundedByOldRelease),
                        "no event tells of %s",
                        ending));
        Violation.unless(
                world.time().passUntil(() -> received.size() + refused.size() >= followed.size(), 60_000),
                "refused events hold others back: %d were taken and %d refused, of %d",
                received.size(),
                refused.size(),
                followed.size());
        refusing = false;
        Set<JsonNode> expected =
                followed.stream().map(Subscribers::withoutToken).collect(Collectors.toSet());
        Violation.unless(
                world.time().passUntil(() -> received.size() >= followed.size(), 90_000) && received.equals(expected),
                "the webhook got %d of %d events; it lacks %s, and has %s",
                received.size(),
                followed.size(),
                expected.stream().filter(event -> !received.contains(event)).findFirst(),
                received.stream().filter(event -> !expected.contains(event)).findFirst());
        world.time().count("events", followed.size());
    }

    /** A webhook gets neither earlier events nor the record of its own adding. */
    private boolean isDue(JsonNode event) {
        return !earlier.contains(event.path("id"))
                && !event.at("/data/record/type").asString("").equals("webhook.changed")
                && !isOptional(event);
    }

    /** An earlier release delivers no audit records, so which of them arrive depends on the moment of the upgrade. */
    private boolean isOptional(JsonNode event) {
        return !getsAuditRecords && event.path("data").has("record");
    }

    private static JsonNode withoutToken(JsonNode event) {
        JsonNode copy = event.deepCopy();
        copy.withObjectProperty("data").remove("payment_method");
        return copy;
    }
}

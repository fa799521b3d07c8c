package pay.tessaly.api.events;

import java.net.URI;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import pay.tessaly.api.CardCheck;
import pay.tessaly.api.DirectoryWrites;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.api.SettingsRead;
import pay.tessaly.backoffice.events.Delivery;
import pay.tessaly.backoffice.events.EventQuery;
import pay.tessaly.backoffice.events.EventTypes;
import pay.tessaly.backoffice.events.Webhook;
import pay.tessaly.backoffice.events.WebhookSuspension;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.secret.Seal;
import pay.tessaly.engine.secret.WebhookSecret;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.http.WebUrls;

/** Adds, lists and removes webhooks. */
public record WebhookRoutes(Seal seal) {
    private static final String WEBHOOKS = "/v1/webhooks";
    private static final int MAX_WEBHOOKS = 16;
    private static final int MAX_URL_CHARS = 2000;
    private static final int SECRET_BYTES = 24;
    private static final int MAX_SECRET_CHARS = 128;
    private static final SecureRandom RANDOM = new SecureRandom();

    public List<Route> routes() {
        return List.of(
                new Route("PUT", WEBHOOKS + "/{id}", Route.Access.ADMIN, this::put).judging("id", "url", "secret"),
                new Route("DELETE", WEBHOOKS + "/{id}", Route.Access.ADMIN, WebhookRoutes::remove).judging("id"),
                new Route("POST", WEBHOOKS + "/{id}/reinstate", Route.Access.ADMIN, WebhookRoutes::reinstate)
                        .judging("id"),
                new Route("GET", WEBHOOKS, Route.Access.ADMIN, new SettingsRead(WebhookRoutes::list)));
    }

    /** A webhook that exists keeps its place and, unless it is given another, its secret, so a new address misses nothing. */
    private void put(Exchange exchange) {
        String id = exchange.id(3, "id");
        Fields body = exchange.body(Set.of("url", "types", "secret"));
        if (!Webhook.BY_ID.at(id).isSetIn(exchange.placement())) {
            new CardCheck(exchange).newlyChecked("id", id);
        }
        URI url = url(body);

        List<String> types = body.has("types")
                ? EventFeed.requireKnown(exchange, body.texts("types"))
                : EventTypes.at(exchange.placement().featureLevel());
        EventFeed.readEnds(exchange, ends -> {
            Webhook fresh = new Webhook(
                    id,
                    url,
                    types.stream().distinct().toList(),
                    seal.close(newSecret()),
                    exchange.reactor().loop().wallMs(),
                    ends);
            new DirectoryWrites(exchange).revise(Webhook.PREFIX, placement -> changes(fresh, body, placement), () -> {
                Webhook saved = find(exchange, id);
                exchange.json(
                        200, json -> view(saved, json).writeStringProperty("secret", seal.open(saved.sealedSecret())));
            });
        });
    }

    /** @param fresh the webhook as it is to be if it is new and was given no secret */
    private Map<String, String> changes(Webhook fresh, Fields body, Placement placement) {
        List<Webhook> all = Webhook.allIn(placement);
        Webhook known = all.stream()
                .filter(each -> each.id().equals(fresh.id()))
                .findFirst()
                .orElse(fresh);
        if (!all.contains(known) && all.size() >= MAX_WEBHOOKS) {
            throw new Problem(409, "too_many_webhooks", "a cluster has " + MAX_WEBHOOKS + " webhooks at most");
        }
        String kept = seal.open(known.sealedSecret());
        String sealed = kept == null ? fresh.sealedSecret() : known.sealedSecret();
        // Release 0.2 took shorter secrets, and a webhook may keep the one that it has.
        if (body.has("secret") && !body.text("secret").equals(kept)) {
            sealed = seal.close(secret(body));
        }
        // Its receiver may not expect the types that came after it.
        List<String> types = !body.has("types")
                        && List.of(EventTypes.BEFORE_0_5, EventTypes.BEFORE_0_7).contains(known.types())
                ? known.types()
                : fresh.types();
        Webhook next = new Webhook(fresh.id(), fresh.url(), types, sealed, known.createdAtMs(), known.starts());
        Map<String, String> changes = new TreeMap<>(WebhookSuspension.onMove(known, next, placement));
        changes.putAll(Webhook.BY_ID.at(next.id()).to(next));
        return changes;
    }

    private static Webhook find(Exchange exchange, String id) {
        return Webhook.allIn(exchange.placement()).stream()
                .filter(each -> each.id().equals(id))
                .findFirst()
                .orElseThrow(() -> Problem.notFound("there is no such webhook"));
    }

    private static URI url(Fields body) {
        URI url;
        try {
            url = WebUrls.parse(body.text("url"));
        } catch (IllegalArgumentException wrong) {
            throw body.invalid("url", String.valueOf(wrong.getMessage()));
        }
        if (url.toString().length() > MAX_URL_CHARS) {
            throw body.invalid("url", "must be at most " + MAX_URL_CHARS + " characters, once it is escaped");
        }
        return url;
    }

    private static String secret(Fields body) {
        String secret = body.text("secret");
        try {
            if (secret.length() <= MAX_SECRET_CHARS && new WebhookSecret(secret).bytes() >= SECRET_BYTES) {
                return secret;
            }
        } catch (IllegalArgumentException _) {
            // Answered below.
        }
        throw body.invalid(
                "secret",
                "must be whsec_ and then " + SECRET_BYTES + " bytes or more in base64, " + MAX_SECRET_CHARS
                        + " characters at most");
    }

    private static String newSecret() {
        byte[] bytes = new byte[SECRET_BYTES];
        RANDOM.nextBytes(bytes);
        return "whsec_" + Base64.getEncoder().encodeToString(bytes);
    }

    private static void remove(Exchange exchange) {
        String id = exchange.id(3, "id");
        if (CardCheck.isSuspect(id)) {
            var _ = find(exchange, id);
        }
        new DirectoryWrites(exchange)
                .remove(Webhook.BY_ID.at(id), () -> exchange.json(200, json -> json.writeStringProperty("id", id)));
    }

    private static void reinstate(Exchange exchange) {
        Webhook webhook = find(exchange, exchange.id(3, "id"));
        new DirectoryWrites(exchange)
                .remove(WebhookSuspension.setting(webhook), () -> exchange.json(200, json -> view(webhook, json)));
    }

    private static void list(Exchange exchange) {
        Placement placement = exchange.placement();
        exchange.survey(ShardKinds.shards(placement), new EventQuery.Deliveries(), answers -> {
            List<Delivery.Status> all = answers.stream()
                    .flatMap(answer -> answer.list(Delivery.Status::read).stream())
                    .toList();
            exchange.json(
                    200,
                    json -> Json.objects(json, "webhooks", Webhook.allIn(placement), webhook -> {
                        List<Delivery.Status> own = all.stream()
                                .filter(status -> status.webhook().equals(webhook.name()))
                                .toList();
                        view(webhook, json)
                                .writeBooleanProperty("suspended", WebhookSuspension.isSuspended(webhook, placement))
                                .writeNumberProperty(
                                        "behind_bytes",
                                        own.stream()
                                                .mapToLong(Delivery.Status::behindBytes)
                                                .sum());
                        Json.optional(
                                json,
                                "problem",
                                own.stream()
                                        .map(Delivery.Status::problem)
                                        .max(Comparator.naturalOrder())
                                        .orElse(""));
                    }));
        });
    }

    private static JsonBuffer view(Webhook webhook, JsonBuffer json) {
        return json.writeStringProperty("id", webhook.id())
                .writeStringProperty("url", webhook.url().toString())
                .writePOJOProperty("types", webhook.types())
                .writeStringProperty("created_at", Json.time(webhook.createdAtMs()));
    }
}

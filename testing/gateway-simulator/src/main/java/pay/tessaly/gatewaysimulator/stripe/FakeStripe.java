package pay.tessaly.gatewaysimulator.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import pay.tessaly.gatewaysimulator.model.ControlJson;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.rules.Backend;
import pay.tessaly.gatewaysimulator.rules.Dialect;
import pay.tessaly.gatewaysimulator.rules.Provider;
import pay.tessaly.gatewaysimulator.rules.TokenBucket;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One Stripe account in a sandbox. This object is the lock for all its state but the concurrent sets and maps, and is taken before any of the book's. */
public final class FakeStripe implements Provider {
    /** Those in which the account settles, until its terms are changed. The first is its default. */
    public static final List<String> CURRENCIES = List.of("usd", "eur", "gbp", "jpy");

    static final String VERSION = "2026-09-30.endive";

    Stored stored = new Stored();
    final Set<String> runningKeys = ConcurrentHashMap.newKeySet();

    /** Those that a write is running on. */
    final Set<String> lockedIntents = ConcurrentHashMap.newKeySet();

    private final SecretKeySpec webhookSecret;
    private final TokenBucket allCalls = new TokenBucket();
    private final Map<Endpoint, TokenBucket> callsOf = new EnumMap<>(Endpoint.class);

    /** @param webhookSecret its text is the key, with no decoding */
    public FakeStripe(String webhookSecret) {
        this.webhookSecret = new SecretKeySpec(webhookSecret.getBytes(UTF_8), "HmacSHA256");
    }

    @Override
    public String idPrefix() {
        return "txn_";
    }

    @Override
    public Dialect dialect(Backend backend) {
        return new StripeDialect(this, backend);
    }

    /** The name of the rate limit that refuses a request now, or empty. */
    String limitMetBy(Endpoint endpoint, long nowUs) {
        Terms terms = stored.terms;
        if (terms.endpointRate() > 0
                && !callsOf.computeIfAbsent(endpoint, _ -> new TokenBucket()).take(nowUs, terms.endpointRate())) {
            return "endpoint-rate";
        }
        return terms.rate() > 0 && !allCalls.take(nowUs, terms.rate()) ? "global-rate" : "";
    }

    @Override
    public Request event(Backend backend, String eventId, int operation) {
        long nowS = backend.nowUs() / 1_000_000;
        String body = eventOf(backend, eventId, operation, nowS).toString();
        String signature = "t=" + nowS + ",v1=" + sign(nowS + "." + body);
        Headers headers = Headers.of("content-type", "application/json", "stripe-signature", signature);
        return new Request("POST", "/v1/gateway/events", headers, body.getBytes(UTF_8));
    }

    private synchronized ObjectNode eventOf(Backend backend, String eventId, int operation, long nowS) {
        var account = new Account(stored, backend, _ -> {});
        new Balance(account).catchUp();
        var views = new Views(account);
        Backend.State state = backend.state(operation);
        String id = backend.idOf(state.parent() == 0 ? operation : state.parent());
        boolean failed = state.status() == OperationStatus.DECLINED;
        String type = switch (state.type()) {
            case AUTHORIZATION -> failed ? "payment_intent.payment_failed" : "payment_intent.amount_capturable_updated";
            case VOID -> "payment_intent.canceled";
            case CAPTURE -> failed ? "charge.failed" : "charge.captured";
            case REFUND -> failed ? "refund.failed" : "refund.updated";
            case PAYOUT -> "transfer.updated";
            case PAYOUT_RETURN -> "transfer.reversed";
            case CHARGEBACK -> "charge.dispute.funds_withdrawn";
            case CHARGEBACK_REVERSAL -> "charge.dispute.funds_reinstated";
            case FEE, FEE_REVERSAL, BANK_TRANSFER, RESERVE_HOLD -> "balance.available";
        };
        ObjectNode shown = switch (state.type()) {
            case AUTHORIZATION, VOID, PAYOUT, PAYOUT_RETURN -> views.named(id);
            case CAPTURE, REFUND -> views.named(backend.idOf(operation));
            case CHARGEBACK, CHARGEBACK_REVERSAL -> views.dispute(account.ofCharge(id, 404));
            case FEE, FEE_REVERSAL, BANK_TRANSFER, RESERVE_HOLD -> views.balance();
        };
        ObjectNode event = Views.object("event", "evt_" + eventId)
                .put("api_version", VERSION)
                .put("created", nowS)
                .put("livemode", false)
                .put("type", type);
        event.putObject("data").set("object", shown);
        return event;
    }

    @Override
    public synchronized boolean abandon(Backend backend, String reference) {
        Stored.Unfinished call = stored.unfinished.get(reference);
        if (call != null && !call.isAbandoned()) {
            stored.unfinished.put(reference, new Stored.Unfinished(call.endpoint(), call.form(), true));
            new Outflows(new Account(stored, backend, backend::answered)).abandon(call.endpoint(), call.form());
        }
        return call != null;
    }

    @Override
    public synchronized int challengeRestarts(String authorization) {
        Stored.Intent intent = stored.intents.get(authorization);
        return intent == null ? 0 : intent.challengeRestarts;
    }

    private String sign(String text) {
        try {
            Mac mac = Mac.getInstance(webhookSecret.getAlgorithm());
            mac.init(webhookSecret);
            return HexFormat.of().formatHex(mac.doFinal(text.getBytes(UTF_8)));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("This JDK can't sign events", e);
        }
    }

    @Override
    public synchronized JsonNode settings() {
        return ControlJson.MAPPER.<ObjectNode>valueToTree(stored.terms).put("reads", stored.reads);
    }

    @Override
    public synchronized JsonNode change(ObjectNode fields) {
        ObjectNode terms = ControlJson.MAPPER.valueToTree(stored.terms);
        stored.terms = ControlJson.MAPPER.treeToValue(terms.setAll(fields), Terms.class);
        return settings();
    }

    @Override
    public synchronized void save(DataOutput out) throws IOException {
        byte[] json = ControlJson.MAPPER.writeValueAsBytes(stored);
        out.writeInt(json.length);
        out.write(json);
    }

    @Override
    public synchronized void load(DataInput in) throws IOException {
        byte[] json = new byte[in.readInt()];
        in.readFully(json);
        stored = ControlJson.MAPPER.readValue(json, Stored.class);
    }
}

package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.MalformedException;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.json.JsonValue;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.http.Ticket;
import pay.tessaly.money.journal.Party;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;

/** Speaks the gateway protocol, to the simulator or to an adapter. */
public final class HttpGateway implements Gateway {
    private static final Logger LOG = LoggerFactory.getLogger(HttpGateway.class);
    private static final long LOG_EVERY_NS = 5_000_000_000L;
    private static final String JSON = "application/json";
    private static final String KEY = "idempotency-key";
    private static final String CHECK_ADDRESS =
            "; check its address and key: --gateway and TPAY_GATEWAY_KEY, or `tpay gateways`";

    private static final int MAX_LABEL_CHARS = 500;

    /** A provider may count a currency in other units. It is no field, since the body of an open call must stay as it was. */
    public static final String CURRENCY_HEADER = "tpay-currency";

    public static final String CLOSE_PATH = "/v1/keys/close";

    /** Only a connector gives it, since it has checked the key, and no proxy stands between it and the node. */
    public static final Response ERROR_REPLAYED = storedError();

    private enum Purpose {
        CREATE,
        READ,
        CLOSE;

        static Purpose of(Request request) {
            if (request.method().equals("GET")) {
                return READ;
            }
            return request.target().equals(CLOSE_PATH) ? CLOSE : CREATE;
        }
    }

    /** An HTTP client for one of the gateway's addresses. */
    @FunctionalInterface
    public interface Endpoint {
        void send(Request request, long timeoutMs, Consumer<Response> then);

        /** For a request that has waited so long already, which counts towards each of its time limits. */
        default void sendAfter(long waitedMs, Request request, long timeoutMs, Consumer<Response> then) {
            send(request, timeoutMs - waitedMs, then);
        }

        /** The gateway has answered 401, or has said that the key leads to another account. */
        default void keyRefused() {}

        /** No more requests will come. */
        default void close() {}
    }

    /** It can take an answer on the socket's thread, and parse it there. */
    public interface AheadReader extends Ticket.Office<Listener> {
        /** For that thread. What it gives throws nothing there, and does all but the parsing through {@code home}. */
        AheadReader returningBy(Executor home);
    }

    private final Endpoint endpoint;
    private final String authorization;
    private final References references;
    private final CallTimeouts timeouts;
    private final Supplier<GatewayProfile> profile;
    private final Executor guard;
    private final List<Reader> readers = OperationRef.Kind.ALL.stream()
            .map(kind -> new Reader(kind, Runnable::run))
            .toList();

    /** The authorizations whose last read lacked their captures. */
    private final Set<String> readUnlisted = new HashSet<>();

    private boolean listsCaptures = true;
    private long loggedAtNs = System.nanoTime() - LOG_EVERY_NS;

    public HttpGateway(Endpoint endpoint, String key, References references, CallTimeouts timeouts) {
        this(endpoint, key, references, timeouts, () -> GatewayProfile.STANDARD, Runnable::run);
    }

    /** @param guard takes each answer, at once */
    public HttpGateway(
            Endpoint endpoint,
            String key,
            References references,
            CallTimeouts timeouts,
            Supplier<GatewayProfile> profile,
            Executor guard) {
        this.guard = guard;
        this.profile = profile;
        this.timeouts = timeouts;
        this.endpoint = endpoint;
        this.authorization = "Bearer " + key;
        this.references = references;
    }

    public static Response storedError() {
        return new Response(500, Headers.JSON, Json.object(json -> json.writeStringProperty("code", "internal_error")));
    }

    @Override
    public GatewayProfile profile() {
        return listsCaptures ? profile.get() : profile.get().withoutListedCaptures();
    }

    @Override
    public boolean makes(GatewayCall call, long fingerprint, boolean hasItsId) {
        String terms = call.ref().kind() == OperationRef.Kind.AUTHORIZATION ? call.reason() : "";
        long withoutTerms = fingerprint(call);
        return (hasItsId && fingerprint == withoutTerms)
                || fingerprint == Fingerprint.withHoldTerms(withoutTerms, terms);
    }

    private long fingerprint(GatewayCall call) {
        return Fingerprint.SHARED.of(call, references.reference(call.ref()));
    }

    @Override
    public void send(GatewayCall call, long timeoutMs, long ticket, Listener listener) {
        OperationRef ref = call.ref();
        String reference = references.reference(ref);
        String path = switch (ref.kind()) {
            case AUTHORIZATION -> "/v1/authorizations";
            case CAPTURE -> "/v1/captures";
            case VOID -> "/v1/voids";
            case REVERSAL, REFUND -> "/v1/refunds";
            case PAYOUT -> "/v1/payouts";
        };
        String key = keyOf(ref, reference);
        Headers headers = profile.get().oneCapture()
                ? Headers.of(
                        "authorization",
                        authorization,
                        "content-type",
                        JSON,
                        KEY,
                        key,
                        CURRENCY_HEADER,
                        call.currency())
                : Headers.of("authorization", authorization, "content-type", JSON, KEY, key);
        byte[] body = Json.object(json -> writeFields(call, json.writeStringProperty("reference", reference)));
        endpoint.send(
                new Request("POST", path, headers, body),
                timeoutMs,
                new Ticket<>(
                        readers.get(ref.kind().ordinal()), listener, Fingerprint.LOCAL.of(call, reference), ticket));
    }

    /** Takes the answers to all calls of one kind, so that a call keeps only its {@link Ticket} while the gateway works. */
    private final class Reader implements AheadReader {
        private final OperationRef.Kind kind;
        private final Executor home;

        /** Only the socket's thread uses it. */
        private @Nullable Reader ahead;

        Reader(OperationRef.Kind kind, Executor home) {
            this.kind = kind;
            this.home = home;
        }

        @Override
        public void answer(Listener listener, long expected, long ticket, Response response) {
            GatewayResult read = tryToRead(response, expected);
            home.execute(() -> take(
                    kind,
                    Purpose.CREATE,
                    response,
                    body -> read == null ? read(body, expected) : read,
                    result -> listener.onAnswer(ticket, result)));
        }

        @Override
        public AheadReader returningBy(Executor way) {
            if (ahead == null || !ahead.home.equals(way)) {
                ahead = new Reader(kind, way);
            }
            return ahead;
        }

        private static @Nullable GatewayResult tryToRead(Response response, long expected) {
            try {
                return response.status() == 200 ? read(response.body(), expected) : null;
            } catch (RuntimeException _) {
                // It is read again inside the bulkhead, where the fault is reported.
                return null;
            }
        }

        private static GatewayResult read(byte[] body, long expected) {
            return HttpAnswers.match(HttpAnswers.operation(body), Fingerprint.LOCAL, expected);
        }
    }

    private static String keyOf(OperationRef ref, String reference) {
        return References.key(ref.attempt() == 1 ? reference : reference + ':' + ref.attempt());
    }

    private static void writeFields(GatewayCall call, JsonBuffer json) {
        OperationRef ref = call.ref();
        if (ref.kind() != OperationRef.Kind.VOID) {
            json.writeNumberProperty("amount", call.amount());
        }
        Json.optional(json, "return_url", call.returnUrl());
        if (call.detail() instanceof GatewayCall.Paying(String account)) {
            json.writeStringProperty("destination_account", account);
        }
        switch (ref.kind()) {
            case AUTHORIZATION -> {
                json.writeStringProperty("currency", call.currency())
                        .writeStringProperty("payment_method", call.subject())
                        .writeObjectPropertyStart("metadata")
                        .writeStringProperty("checkout", ref.owner());
                Json.optional(json, "terms", call.reason());
                json.writeEndObject();
            }
            case CAPTURE -> {
                json.writeStringProperty("authorization", call.subject()).writeObjectPropertyStart("metadata");
                Json.optional(json, "seller", Party.nameOf(ref.part()));
                Json.optional(json, "platform", Party.isPlatform(ref.part()) ? Party.nameOf(ref.part()) : "");
                writeReason(call.isPerLeg() ? call.reason() : "", json);
                json.writeEndObject();
            }
            case VOID -> label("reason", call.reason(), json.writeStringProperty("authorization", call.subject()));
            case REVERSAL -> label("reason", call.reason(), json.writeStringProperty("capture", call.subject()));
            case REFUND -> {
                json.writeStringProperty("capture", call.subject())
                        .writeObjectPropertyStart("metadata")
                        .writeStringProperty("refund", ref.part());
                Json.optional(json, "terms", call.reason());
                json.writeEndObject();
            }
            case PAYOUT ->
                label(
                        "payout",
                        ref.part(),
                        json.writeStringProperty("currency", call.currency())
                                .writeStringProperty("destination", ref.owner()));
        }
    }

    /** One value of the metadata may be too short for the terms of all legs. {@link GatewayOperation#reason} joins the pieces. */
    private static void writeReason(String reason, JsonBuffer json) {
        for (int from = 0; from < reason.length(); from += MAX_LABEL_CHARS) {
            json.writeStringProperty(
                    GatewayOperation.nameOfReason(from / MAX_LABEL_CHARS),
                    reason.substring(from, Math.min(reason.length(), from + MAX_LABEL_CHARS)));
        }
    }

    private static void label(String name, String value, JsonBuffer json) {
        json.writeObjectPropertyStart("metadata")
                .writeStringProperty(name, value)
                .writeEndObject();
    }

    @Override
    public void search(GatewayCall call, Consumer<GatewayResult> then) {
        find(call.ref(), body -> pick(call, HttpAnswers.operations(body, "operations")), then);
    }

    @Override
    public void lookUp(GatewayCall call, Consumer<GatewayResult> then) {
        if (profile().needsSearch(call.ref().kind())) {
            search(call, then);
        } else {
            get(call.ref(), pathOf(call.subject()), body -> pickCapture(call, body), then);
        }
    }

    private GatewayResult pickCapture(GatewayCall call, byte[] authorization) {
        if (!HttpAnswers.operation(authorization).id().equals(call.subject())) {
            return GatewayResult.Nothing.MISMATCH;
        }
        if (!JsonValue.parse(authorization).field("captures").is(JsonValue.Kind.ARRAY)) {
            // It may mean that there are none, or that the adapter never lists any. Once, it may be a proxy's answer to
            // another request.
            if (listsCaptures && !readUnlisted.add(call.subject())) {
                LOG.warn(
                        "an authorization lacks the array `captures`, which lists_captures promises, so captures in doubt are searched for until this node restarts");
                listsCaptures = false;
                readUnlisted.clear();
            }
            return GatewayResult.Nothing.NO_ANSWER;
        }
        readUnlisted.remove(call.subject());
        String reference = references.reference(call.ref());
        return pick(
                call,
                HttpAnswers.operations(authorization, "captures").stream()
                        .filter(capture -> capture.reference().equals(reference))
                        .toList());
    }

    private GatewayResult pick(GatewayCall call, List<GatewayOperation> found) {
        return HttpAnswers.pick(found, references.reference(call.ref()), fingerprint(call), call.reason());
    }

    @Override
    public void searchAll(GatewayCall call, BiConsumer<GatewayResult, List<String>> then) {
        List<String> succeeded = new ArrayList<>();
        find(call.ref(), body -> pickAll(call, body, succeeded), found -> then.accept(found, succeeded));
    }

    private GatewayResult pickAll(GatewayCall call, byte[] body, List<String> succeeded) {
        List<GatewayOperation> found = HttpAnswers.operations(body, "operations");
        for (GatewayOperation each : found) {
            GatewayResult shown = HttpAnswers.match(each, Fingerprint.SHARED, fingerprint(call));
            // A shopper may yet pass a challenge, so it is voided like a hold.
            if (shown.isSuccess()
                    || (shown instanceof GatewayResult.Pending pending
                            && !pending.actionUrl().isEmpty())) {
                succeeded.add(each.id());
            }
        }
        return pick(call, found);
    }

    public static Request closing(String key, String reference, String authorization) {
        return new Request(
                "POST",
                CLOSE_PATH,
                Headers.of("authorization", authorization, "content-type", "application/json"),
                Json.object(json -> json.writeStringProperty("key", key).writeStringProperty("reference", reference)));
    }

    @Override
    public void closeKey(GatewayCall call, BiConsumer<GatewayResult, List<String>> then) {
        String reference = references.reference(call.ref());
        String key = keyOf(call.ref(), reference);
        List<String> succeeded = new ArrayList<>();
        exchange(
                call.ref(),
                closing(key, reference, authorization),
                body -> HttpAnswers.closes(body, key) ? pickAll(call, body, succeeded) : GatewayResult.Nothing.MISMATCH,
                found -> then.accept(found, succeeded));
    }

    @Override
    public void searchAny(OperationRef ref, BiConsumer<GatewayResult, List<GatewayOperation>> then) {
        List<GatewayOperation> asked = new ArrayList<>();
        Function<byte[], GatewayResult> reader = body -> {
            List<GatewayOperation> found = HttpAnswers.operations(body, "operations");
            List<GatewayOperation> ofType = found.stream()
                    .filter(each -> each.type().equals(GatewayOperation.typeOf(ref.kind())))
                    .toList();
            long anyTerms = ofType.isEmpty() ? 0 : Fingerprint.SHARED.of(ofType.getFirst());
            GatewayResult picked = HttpAnswers.pick(found, references.reference(ref), anyTerms, "");
            if (picked.isOperation()) {
                asked.addAll(ofType);
            }
            return picked;
        };
        find(ref, reader, gatewayResult -> then.accept(gatewayResult, asked));
    }

    private void find(OperationRef ref, Function<byte[], GatewayResult> reader, Consumer<GatewayResult> then) {
        get(ref, "/v1/operations?reference=" + references.reference(ref), reader, then);
    }

    @Override
    public void read(GatewayCall call, String operation, Consumer<GatewayResult> then) {
        long expected = fingerprint(call);
        Function<byte[], GatewayResult> reader = body -> {
            GatewayOperation found = HttpAnswers.operation(body);
            return found.id().equals(operation)
                    ? HttpAnswers.match(found, Fingerprint.SHARED, expected)
                    : GatewayResult.Nothing.MISMATCH;
        };
        get(call.ref(), pathOf(operation), reader, then);
    }

    @Override
    public void readWithTerms(
            OperationRef ref, String operation, BiConsumer<GatewayResult, List<GatewayOperation>> then) {
        List<GatewayOperation> shown = new ArrayList<>(1);
        Function<byte[], GatewayResult> reader = body -> {
            GatewayOperation found = HttpAnswers.operation(body);
            if (!found.id().equals(operation)) {
                return GatewayResult.Nothing.MISMATCH;
            }
            shown.add(found);
            return found.reference().equals(references.reference(ref))
                            && found.type().equals(GatewayOperation.typeOf(ref.kind()))
                    ? found.gatewayResult()
                    : GatewayResult.Nothing.REFERENCE_TAKEN;
        };
        get(ref, pathOf(operation), reader, answer -> then.accept(answer, answer.isOperation() ? shown : List.of()));
    }

    /** In a path, a plus is no space. */
    static String pathOf(String operation) {
        return "/v1/operations/" + URLEncoder.encode(operation, UTF_8).replace("+", "%20");
    }

    private void get(
            OperationRef ref, String target, Function<byte[], GatewayResult> reader, Consumer<GatewayResult> then) {
        exchange(ref, Request.get(target, Headers.of("authorization", authorization)), reader, then);
    }

    private void exchange(
            OperationRef ref, Request request, Function<byte[], GatewayResult> reader, Consumer<GatewayResult> then) {

        // The request and the ref aren't kept, or the collector would copy them for as long as the gateway takes.
        Purpose purpose = Purpose.of(request);
        OperationRef.Kind kind = ref.kind();
        endpoint.send(request, timeouts.nextMs(kind), response -> take(kind, purpose, response, reader, then));
    }

    private void take(
            OperationRef.Kind kind,
            Purpose purpose,
            Response response,
            Function<byte[], GatewayResult> reader,
            Consumer<GatewayResult> then) {
        guard.execute(() -> {
            if (response.status() == 401 || response.status() == StatedProfile.OTHER_ACCOUNT) {
                endpoint.keyRefused();
            }
            then.accept(interpret(kind, purpose, response, reader));
        });
    }

    private GatewayResult interpret(
            OperationRef.Kind kind, Purpose purpose, Response response, Function<byte[], GatewayResult> reader) {
        try {
            return switch (response.status()) {
                case 200, 202 -> reader.apply(response.body());
                case 409 -> GatewayResult.Nothing.STILL_RUNNING;
                case 429, 503 -> new GatewayResult.Throttled(HttpAnswers.retryAfterMs(response.headers()));
                case 500 -> purpose == Purpose.CREATE ? HttpAnswers.error(response) : GatewayResult.Nothing.NO_ANSWER;
                case 400, 404, 422 -> {
                    complain(kind, purpose, "status " + response.status() + adviceOnRejection(purpose));
                    if (purpose == Purpose.CLOSE && response.status() != 422) {
                        yield GatewayResult.Nothing.NO_SUCH_CALL;
                    }
                    yield GatewayResult.Nothing.REJECTED;
                }
                case 401, StatedProfile.OTHER_ACCOUNT -> {
                    complain(kind, purpose, "status " + response.status() + CHECK_ADDRESS);
                    yield GatewayResult.Nothing.NOT_ADMITTED;
                }
                default ->
                    response.equals(Response.NOT_SENT)
                            ? GatewayResult.Nothing.NOT_ADMITTED
                            : GatewayResult.Nothing.NO_ANSWER;
            };
        } catch (GatewayOperation.IdTooLong tooLong) {
            complain(kind, purpose, "a body that can't be used, since " + tooLong.getMessage());
            return GatewayResult.Nothing.ID_TOO_LONG;
        } catch (MalformedException _) {
            return complain(kind, purpose, "a body that isn't an operation" + CHECK_ADDRESS);
        }
    }

    private static String adviceOnRejection(Purpose purpose) {
        return purpose == Purpose.CLOSE
                ? "; it can't tell what became of the key, or it lacks " + CLOSE_PATH + ", which closes_keys promises"
                : CHECK_ADDRESS;
    }

    /** The body isn't logged, since it may repeat the payment method. */
    private GatewayResult complain(OperationRef.Kind kind, Purpose purpose, String what) {
        if (System.nanoTime() - loggedAtNs >= LOG_EVERY_NS) {
            loggedAtNs = System.nanoTime();
            LOG.warn(
                    "the gateway answered a {} for one {} with {}",
                    purpose == Purpose.READ ? "GET" : "POST",
                    Json.name(kind),
                    what);
        }
        return GatewayResult.Nothing.NO_ANSWER;
    }
}

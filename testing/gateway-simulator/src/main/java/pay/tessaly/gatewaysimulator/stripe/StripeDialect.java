package pay.tessaly.gatewaysimulator.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.gatewaysimulator.rules.Backend;
import pay.tessaly.gatewaysimulator.rules.CallKind;
import pay.tessaly.gatewaysimulator.rules.Dialect;
import pay.tessaly.gatewaysimulator.rules.Fault;
import pay.tessaly.gatewaysimulator.rules.Work;
import pay.tessaly.gatewaysimulator.stripe.Endpoint.Call;
import pay.tessaly.gatewaysimulator.stripe.Stored.Intent;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import tools.jackson.databind.node.ObjectNode;

/**
 * Takes a request through Stripe's layers, in their order: the rate limits, the parameters' names, the idempotency key, the object's
 * lock, and the call itself. Only what the call itself answers is stored under the key, and that includes its 500.
 *
 * <p>A request takes the fake's lock once, and its answer is written out and packed after that. Otherwise all event loops queue for the lock
 * at thousands of requests a second, and the nodes see an outage.
 */
record StripeDialect(FakeStripe fake, Backend backend) implements Dialect {
    private static final int KEY_CHARS_MAX = 255;

    private record Answer(int status, ObjectNode body, boolean hasBegun) {
        static Answer of(Supplier<ObjectNode> call) {
            try {
                return new Answer(200, call.get(), true);
            } catch (ApiError error) {
                return of(error);
            }
        }

        static Answer of(ApiError error) {
            return new Answer(error.status, error.body(), !error.precedesTheCall());
        }
    }

    @Override
    public CallKind kindOf(Request request) {
        Call call = Endpoint.of(request);
        return call == null ? CallKind.UNKNOWN : call.endpoint().kind;
    }

    @Override
    public String referenceOf(CallKind kind, Request request) {
        Call call = Endpoint.of(request);
        try {
            return call == null ? "" : referenceOf(call, Form.of(request));
        } catch (ApiError _) {
            return "";
        }
    }

    private String referenceOf(Call call, Form form) {
        String label = call.endpoint() == Endpoint.CAPTURE ? Account.CAPTURE_LABEL : Account.LABEL;
        String given = form.text("metadata[" + label + "reference]");
        if (!given.isEmpty() || call.id().isEmpty()) {
            return given;
        }
        synchronized (fake) {
            Intent intent = fake.stored.intents.get(call.id());
            return intent == null ? "" : intent.metadata.getOrDefault(Account.LABEL + "reference", "");
        }
    }

    @Override
    public Response unauthorized() {
        return response(Answer.of(new ApiError(401, "invalid_request_error", "", "Invalid API key.")));
    }

    @Override
    public Response throttled() {
        return overLimit("global-rate");
    }

    private Response overLimit(String reason) {
        return response(
                Answer.of(ApiError.tooMany("rate_limit", "Too many requests.")), "stripe-rate-limited-reason", reason);
    }

    private Response locked() {
        return response(
                Answer.of(ApiError.tooMany("lock_timeout", "Another request has this object.")),
                "stripe-should-retry",
                "true");
    }

    @Override
    public void catchUp() {
        synchronized (fake) {
            new Balance(account(new ArrayList<>())).catchUp();
        }
    }

    private Account account(List<Integer> made) {
        return new Account(fake.stored, backend, made::add);
    }

    @Override
    public Work begin(CallKind kind, Request request, Weather weather, Fault fault, long latencyUs) {
        Call call = Endpoint.of(request);
        try {
            if (call == null) {
                throw new ApiError(404, "invalid_request_error", "", "Unrecognized request URL.");
            }
            Form form = Form.of(request);
            Supplier<Work> rest;
            synchronized (fake) {
                rest = admit(call, form, request, fault, latencyUs);
            }
            return rest.get();
        } catch (ApiError error) {
            return new Work.Answer("", () -> response(Answer.of(error)));
        }
    }

    /** Returns what is left to do without the lock. */
    private Supplier<Work> admit(Call call, Form form, Request request, Fault fault, long latencyUs) {
        String reference = referenceOf(call, form);
        String limit = fake.limitMetBy(call.endpoint(), backend.nowUs());
        if (!limit.isEmpty()) {
            backend.noteFault(reference);
            return () -> new Work.Answer(reference, () -> overLimit(limit));
        }
        if (fake.stored.terms.forbidden().contains(call.endpoint().route)) {
            throw new ApiError(403, "invalid_request_error", "", "The key lacks the permission for this call.");
        }
        form.allowOnly(call.endpoint().parameters);
        if (!call.endpoint().isRead()) {
            String key = Objects.requireNonNullElse(request.headers().get("idempotency-key"), "");
            return write(call, form, key, reference, fault, latencyUs);
        }
        fake.stored.reads++;
        return () -> new Work.Answer(reference, () -> read(call, form, fault));
    }

    private Response read(Call call, Form form, Fault fault) {
        Answer answer;
        synchronized (fake) {
            if (!call.id().isEmpty() && backend.chance(fake.stored.terms.lockTimeouts())) {
                return locked();
            }
            answer = fault.answers500() ? Answer.of(ApiError.internal()) : run(call, form, 0, new ArrayList<>());
        }
        return response(answer);
    }

    private Supplier<Work> write(Call call, Form form, String key, String reference, Fault fault, long latencyUs) {
        int asked = (call.path() + form.fields()).hashCode();
        if (key.length() > KEY_CHARS_MAX) {
            throw ApiError.invalid("", "An idempotency key has up to 255 characters.");
        } else if (fake.runningKeys.contains(key)) {
            throw new ApiError(
                    409, "idempotency_error", "idempotency_key_in_use", "A request with this key is running.");
        }
        // A key is stored before it stops running, so this read must come second.
        Stored.Key known = fake.stored.keys.get(key);
        if (known != null && backend.nowUs() - known.usedUs() < backend.keyTtlUs()) {
            if (known.request() != asked) {
                throw new ApiError(400, "idempotency_error", "", "The key was first used with other parameters.");
            }
            String sample = fake.stored.samples.getOrDefault(call.endpoint(), "");
            return () -> new Work.Answer(
                    reference, () -> stored(known.status(), Packing.unpack(known.body(), sample), key, true));
        }
        String object = call.endpoint() == Endpoint.CREATE_REFUND
                ? form.text("charge").replaceFirst("^ch_", "pi_") + form.text("payment_intent")
                : call.id();
        if (!object.isEmpty()
                && (backend.chance(fake.stored.terms.lockTimeouts()) || !fake.lockedIntents.add(object))) {
            backend.noteFault(reference);
            return () -> new Work.Answer(reference, this::locked);
        }
        List<Integer> made = new ArrayList<>();
        Answer answer = runWith(fault, call, form, reference, latencyUs, made);
        boolean isKept = !key.isEmpty() && answer.hasBegun && fake.runningKeys.add(key);
        String sample = isKept ? fake.stored.samples.computeIfAbsent(call.endpoint(), _ -> answer.body.toString()) : "";
        Map<String, Stored.Key> keys = fake.stored.keys;
        return () -> {
            int status = answer.status;
            boolean hasBegun = answer.hasBegun;
            String body = answer.body.toString();
            if (isKept) {
                keys.put(key, new Stored.Key(asked, backend.nowUs(), status, Packing.pack(body, sample)));
            }
            return new Work.Answer(reference, () -> {
                if (isKept) {
                    fake.runningKeys.remove(key);
                }
                fake.lockedIntents.remove(object);
                end(made);
                return hasBegun ? stored(status, body, key, false) : response(status, body);
            });
        };
    }

    /** Stripe may complete a request that stored a 500 at any later time. It then obeys the object's state as it is by that time. */
    private Answer runWith(Fault fault, Call call, Form form, String reference, long latencyUs, List<Integer> made) {
        Answer answer = fault == Fault.ERROR_BEFORE ? Answer.of(ApiError.internal()) : run(call, form, latencyUs, made);
        if (!fault.answers500()) {
            return answer;
        }
        if (answer.status != 200 && call.endpoint().isOutflow()) {
            fake.stored.unfinished.put(reference, new Stored.Unfinished(call.endpoint(), form, false));
        }
        Long completesMs = backend.breaches().errorCompletesMs();
        if (fault == Fault.ERROR_BEFORE && completesMs != null) {
            backend.schedule(completesMs * 1000, () -> complete(call, form, reference));
        }
        return Answer.of(ApiError.internal());
    }

    private void complete(Call call, Form form, String reference) {
        List<Integer> made = new ArrayList<>();
        synchronized (fake) {
            Stored.Unfinished unfinished = fake.stored.unfinished.get(reference);
            if ((unfinished == null || !unfinished.isAbandoned()) && run(call, form, 0, made).status == 200) {
                fake.stored.unfinished.remove(reference);
            }
        }
        end(made);
    }

    private void end(List<Integer> made) {
        for (int operation : made) {
            backend.answered(operation);
            OperationStatus status = backend.state(operation).status();
            if (status == OperationStatus.SUCCEEDED
                    && backend.chance(backend.weather().echoCallback())) {
                backend.announce(operation);
            }
        }
    }

    private Answer run(Call call, Form form, long latencyUs, List<Integer> made) {
        Account account = account(made);
        var views = new Views(account);
        Answer answer = Answer.of(() -> {
            ObjectNode json =
                    call.endpoint().isRead() ? show(call, form, account) : change(call, form, latencyUs, account);
            form.list("expand").forEach(path -> views.expand(json, path));
            return json;
        });
        new Balance(account).catchUp();
        return answer;
    }

    private ObjectNode change(Call call, Form form, long latencyUs, Account account) {
        var views = new Views(account);
        var intents = new Intents(account);
        return switch (call.endpoint()) {
            case CREATE_INTENT -> views.intent(intents.create(form, latencyUs));
            case CONFIRM -> views.intent(intents.confirm(account.intent(call.id(), 404), form));
            case CAPTURE -> views.intent(intents.capture(account.intent(call.id(), 404), form));
            case UPDATE -> views.intent(Intents.label(account.intent(call.id(), 404), form.metadata()));
            case CANCEL -> views.intent(intents.cancel(account.intent(call.id(), 404), form));
            case CREATE_CUSTOMER -> Views.object("customer", account.newId("cus_"));
            case CREATE_REFUND -> views.refund(new Outflows(account).refund(form, this::catchUp));
            default -> views.transfer(new Outflows(account).transfer(form));
        };
    }

    private static ObjectNode show(Call call, Form form, Account account) {
        var views = new Views(account);
        var lists = new Reads(account, call.path(), form);
        return switch (call.endpoint()) {
            case INTENT -> views.intent(account.intent(call.id(), 404));
            case CHARGE -> views.charge(account.ofCharge(call.id(), 404));
            case REFUND -> views.refund(account.refund(call.id()));
            case TRANSFER -> views.transfer(account.transfer(call.id()));
            case DISPUTE -> views.dispute(account.ofCharge(call.id().replaceFirst("^dp_", "ch_"), 404));
            case INTENTS -> lists.intents();
            case FOUND_INTENTS -> lists.foundIntents();
            case CHARGES -> lists.charges();
            case REFUNDS -> lists.refunds();
            case TRANSFERS -> lists.transfers();
            case TRANSACTIONS -> lists.transactions();
            case BALANCE -> views.balance();
            case ACCOUNT -> views.ownAccount();
            default -> {
                if (!call.id().startsWith("acct_") || call.id().equals(Outflows.NO_ACCOUNT)) {
                    throw ApiError.missing(404, "account", call.id());
                }
                yield Views.object("account", call.id());
            }
        };
    }

    private Response stored(int status, String body, String key, boolean isReplay) {
        List<String> fields = new ArrayList<>(List.of("stripe-should-retry", "false"));
        if (!key.isEmpty()) {
            Collections.addAll(fields, "idempotency-key", key);
        }
        if (isReplay) {
            Collections.addAll(fields, "idempotent-replayed", "true");
        }
        return response(status, body, fields.toArray(String[]::new));
    }

    private Response response(Answer answer, String... fields) {
        return response(answer.status, answer.body.toString(), fields);
    }

    private Response response(int status, String body, String... fields) {
        List<String> all = new ArrayList<>(List.of(fields));
        Collections.addAll(all, "content-type", "application/json", "stripe-version", FakeStripe.VERSION);
        return new Response(status, Headers.of(all.toArray(String[]::new)), body.getBytes(UTF_8));
    }
}

package pay.tessaly.cli.adapter;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.MalformedException;
import pay.tessaly.engine.gateway.GatewayOperation;
import pay.tessaly.engine.secret.WebhookSecret;
import pay.tessaly.http.Handler;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import tools.jackson.core.JacksonException;

/** Stands in for a node, and takes the callbacks that the other checks cause. */
final class CallbackCheck implements Handler {
    private final WebhookSecret secret;
    private final AtomicInteger taken = new AtomicInteger();
    private volatile @Nullable String fault;

    CallbackCheck(WebhookSecret secret) {
        this.secret = secret;
    }

    @Override
    public void handle(Request request, Consumer<Response> respond) {
        String found = faultOf(request);
        if (found != null) {
            fault = found;
        }
        taken.incrementAndGet();
        respond.accept(new Response(found == null ? 204 : 400, Headers.NONE, new byte[0]));
    }

    private @Nullable String faultOf(Request request) {
        if (!request.method().equals("POST") || !request.target().equals("/v1/gateway/events")) {
            return "a callback went to " + request.method() + ' ' + request.target();
        }
        if (!secret.hasSigned(request, System.currentTimeMillis())) {
            return "a callback's signature or timestamp doesn't fit TPAY_WEBHOOK_SECRET";
        }
        try {
            GatewayOperation.ofCallback(request.body());
            return null;
        } catch (JacksonException | MalformedException _) {
            return "a callback holds no operation";
        }
    }

    Finding finding() {
        String found = fault;
        if (found != null) {
            return new Finding(Finding.Verdict.FAILED, found);
        }
        return taken.get() == 0
                ? Finding.untested("none came")
                : Finding.passed(taken.get() + " were well formed and signed");
    }
}

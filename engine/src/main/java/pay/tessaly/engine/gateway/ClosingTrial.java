package pay.tessaly.engine.gateway;

import java.net.URI;
import java.util.HexFormat;
import pay.tessaly.base.HashRange;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.recovery.Standby;
import pay.tessaly.http.Response;
import pay.tessaly.money.saga.OperationRef;

/**
 * Finds out whether the adapter at one address closes keys, by closing one that no payment can have. A yes goes into the cluster's
 * settings for good, so neither a stray 404 nor a start in an outage takes a node back to the time bounds.
 */
final class ClosingTrial {
    private static final long TIMEOUT_MS = 5000;

    /** An adapter may gain the call while the nodes run. */
    private static final long AFTER_REFUSAL_MS = 600_000;

    private final Reactor reactor;
    private final GatewayLinks links;
    private final HttpGateway.Endpoint endpoint;
    private final TermsInForce terms;
    private long dueMs = Long.MIN_VALUE;
    private String tried = "";

    ClosingTrial(Reactor reactor, int place, GatewayLinks links, HttpGateway.Endpoint endpoint) {
        this.reactor = reactor;
        this.links = links;
        this.endpoint = Standby.guard(reactor, endpoint);
        terms = new TermsInForce(reactor, place, links.flags());
    }

    static String settingOf(URI url) {
        return "gateway-closes-keys/" + HexFormat.of().toHexDigits(HashRange.hash(url.toString()));
    }

    /** Called every second, once the gateway has proved to be the cluster's. */
    void attend(GatewayEntry entry) {
        String setting = settingOf(links.urlOf(entry));
        if ((setting.equals(tried) && reactor.loop().nowMs() < dueMs)
                || terms.isDeclared()
                || reactor.view().newest().settings().containsKey(setting)) {
            return;
        }
        tried = setting;
        dueMs = reactor.loop().nowMs() + TIMEOUT_MS;
        String key = new References(reactor.view().placement().clusterName())
                .reference(new OperationRef(OperationRef.Kind.AUTHORIZATION, "", "", 1));
        endpoint.send(HttpGateway.closing(key, key, "Bearer " + links.flags().key()), TIMEOUT_MS, answer -> {
            if (answer.status() == 200 && hasClosed(answer, key)) {
                GatewayWatch.configure(reactor, setting, "yes");
            } else if (lacksCall(answer)) {
                dueMs = reactor.loop().nowMs() + AFTER_REFUSAL_MS;
            }
        });
    }

    private static boolean hasClosed(Response answer, String key) {
        try {
            return HttpAnswers.closes(answer.body(), key)
                    && HttpAnswers.operations(answer.body(), "operations").isEmpty();
        } catch (MalformedException _) {
            return false;
        }
    }

    private static boolean lacksCall(Response answer) {
        return switch (answer.status()) {
            case 400, 403, 404, 405, 422, 501 -> true;
            default -> false;
        };
    }
}

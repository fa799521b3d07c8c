package pay.tessaly.engine.gateway;

import java.net.URI;
import java.util.HexFormat;
import pay.tessaly.base.HashRange;
import pay.tessaly.cluster.statemachine.Reactor;

/**
 * Finds out whether the adapter at one address closes keys, by closing one that no payment can have. A yes goes into the cluster's
 * settings for good, so neither a stray 404 nor a start in an outage takes a node back to the time bounds.
 */
final class ClosingTrial {
    private static final long PAUSE_MS = 5000;

    /** An adapter may gain the call while the nodes run. */
    private static final long AFTER_REFUSAL_MS = 600_000;

    private final Reactor reactor;
    private final GatewayLinks links;
    private final TermsInForce terms;
    private long dueMs = Long.MIN_VALUE;
    private String tried = "";

    ClosingTrial(Reactor reactor, int place, GatewayLinks links) {
        this.reactor = reactor;
        this.links = links;
        terms = new TermsInForce(reactor, place, links.flags());
    }

    static String settingOf(int place, URI url) {
        return "gateway-closes-keys/" + place + '/' + HexFormat.of().toHexDigits(HashRange.hash(url.toString()));
    }

    /** Called every second, once the gateway has proved to be the cluster's. */
    void attend(GatewayEntry entry, Gateway gateway) {
        String setting = settingOf(entry.place(), links.urlOf(entry));
        if ((setting.equals(tried) && reactor.loop().nowMs() < dueMs)
                || terms.isDeclared(entry)
                || reactor.view().newest().settings().containsKey(setting)) {
            return;
        }
        tried = setting;
        dueMs = reactor.loop().nowMs() + PAUSE_MS;
        gateway.tryClosing(closes -> {
            if (closes) {
                GatewayWatch.configure(reactor, setting, "yes");
            } else {
                dueMs = reactor.loop().nowMs() + AFTER_REFUSAL_MS;
            }
        });
    }
}

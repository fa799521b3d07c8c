package pay.tessaly.api.backup;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.Problem;
import pay.tessaly.base.Fanout;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Setting;
import pay.tessaly.engine.gateway.GatewayEntry;
import pay.tessaly.engine.gateway.GatewayLinks;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.gateway.ProfileReading;
import pay.tessaly.engine.gateway.UsedKeys;

/**
 * Proof that a lost cluster's nodes can move no more money: the gateways refuse their keys, or an operator says that they are destroyed.
 * A take-over's seal is none, since it may be on a snapshot of the store, which those nodes never read.
 */
record OldNodes(GatewayLinks links) {
    /** Set while a cluster that was promoted after a take-over lacks that proof. It can't be resumed until then. */
    static final Setting<Boolean> UNFENCED = Setting.flag("old-nodes-unfenced", "yes");

    static final String HOW_TO_FENCE =
            "with the old nodes' revoked gateway keys in TPAY_OLD_GATEWAY_KEYS, or with --old-nodes-destroyed";

    private static final int MAX_KEYS = 100;

    static boolean areUnfenced(Placement placement) {
        return UNFENCED.in(placement);
    }

    static Problem unfenced() {
        return new Problem(
                409,
                "old_nodes_unfenced",
                "no money moves while an old node could move it too; run `tpay promote` again " + HOW_TO_FENCE);
    }

    static boolean isProofIn(Fields body) {
        if (body.has("old_nodes")
                && (body.has("old_keys") || !body.text("old_nodes").equals("destroyed"))) {
            throw body.invalid("old_nodes", "must be destroyed, and can't be given with old_keys");
        }
        return body.has("old_keys") || body.has("old_nodes");
    }

    /** Goes on unless the body has a proof that fails. */
    void check(Exchange exchange, Fields body, Runnable then) {
        if (body.has("old_keys")) {
            requireRevoked(exchange, body.texts("old_keys"), then);
        } else {
            then.run();
        }
    }

    private void requireRevoked(Exchange exchange, List<String> oldKeys, Runnable then) {
        List<GatewayEntry> accounts = GatewayRoster.of(exchange.placement()).all().stream()
                .filter(entry -> entry.state() != GatewayEntry.State.CLOSED)
                .toList();
        if (oldKeys.size() > MAX_KEYS || !oldKeys.stream().allMatch(key -> key.matches("[!-~]{1,4096}"))) {
            throw Problem.invalid("old_keys", "must be at most " + MAX_KEYS + " keys of printable ASCII");
        }
        long inUse = accounts.stream().map(links::keyOf).distinct().count();
        if (Set.copyOf(oldKeys).size() < inUse) {
            throw new Problem(
                    409, "old_key_missing", "the gateways have " + inUse + " keys, and each one's old key is needed");
        }
        Fanout.forEach(
                accounts,
                (entry, next) -> Fanout.forEach(
                        Stream.concat(
                                        oldKeys.stream(),
                                        UsedKeys.ofLostClusters(exchange.placement(), entry, links.seal()))
                                .distinct()
                                .toList(),
                        (key, done) -> requireRefused(exchange, entry, key, done),
                        next),
                then);
    }

    private void requireRefused(Exchange exchange, GatewayEntry entry, String key, Runnable then) {
        ProfileReading.take(
                exchange.reactor(),
                links,
                entry.withKey(links.seal().close(key)),
                reading -> exchange.run(() -> {
                    if (reading instanceof ProfileReading.Served) {
                        throw new Problem(
                                409,
                                "old_key_works",
                                "the gateway " + entry.name()
                                        + " still takes an old key, so an old node could pay too; revoke it");
                    }
                    if (reading != ProfileReading.None.KEY_REFUSED) {
                        throw Problem.unavailable(
                                "the gateway " + entry.name() + " doesn't say whether it takes an old key");
                    }
                    then.run();
                }));
    }
}

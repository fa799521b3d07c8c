package pay.tessaly.engine.gateway;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.ClusterSettings;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Setting;

/**
 * What one node is told about the gateways, beside what the cluster's settings hold. A payment's gateway is chosen by
 * its place in the list. A key that is replayed at another gateway, or after its time, moves money again.
 *
 * @param addresses each with its path, since one proxy may serve several gateways
 * @param mayStartEmpty the gateway is the simulator of {@code tpay up}, which is a new account after it was killed
 */
public record GatewaySettings(List<String> addresses, long keyTtlMs, boolean mayStartEmpty) implements ClusterSettings {
    static final Setting<Long> KEY_TTL = Setting.number("gateway-key-ttl-ms");
    private static final Setting<List<String>> ADDRESSES =
            Setting.of("gateways", text -> List.of(text.split(",", -1)), all -> String.join(",", all));

    public static GatewaySettings of(List<URI> urls, long keyTtlMs, boolean mayStartEmpty) {
        return new GatewaySettings(urls.stream().map(GatewaySettings::addressOf).toList(), keyTtlMs, mayStartEmpty);
    }

    public static String addressOf(URI url) {
        return url.getRawAuthority() + url.getRawPath().replaceFirst("/+$", "");
    }

    /** Release 0.4 put no path on record, so an address without one stands for any. */
    public static boolean isSame(String recorded, String address) {
        return address.equals(recorded) || (recorded.indexOf('/') < 0 && address.startsWith(recorded + '/'));
    }

    @Override
    public Map<String, String> settings() {
        return Setting.together(ADDRESSES.to(addresses), KEY_TTL.to(keyTtlMs));
    }

    @Override
    public void check(Map<String, String> clusterSettings) {
        List<String> founded = ADDRESSES.findIn(clusterSettings).orElse(addresses);
        boolean matches = founded.size() == addresses.size()
                && IntStream.range(0, founded.size())
                        .allMatch(place -> isSame(founded.get(place), addresses.get(place))
                                || founded.stream().noneMatch(other -> isSame(other, addresses.get(place))));
        if (!matches) {
            throw new IllegalArgumentException(
                    "--gateway is %s, but the cluster was founded with %s; another number or order could move money twice"
                            .formatted(String.join(",", addresses), String.join(",", founded)));
        }
    }

    /** The rules of 0.7 rest on what a profile promises, and once they are in force no node can be rolled back. */
    @Override
    public FeatureLevel highestLevel(Placement placement) {
        return GatewayAccounts.of(placement).unbound().isEmpty() ? FeatureLevel.LATEST : FeatureLevel.V0_6;
    }

    /** That is settled when the cluster is founded. */
    public static int count(Map<String, String> clusterSettings) {
        return ADDRESSES.findIn(clusterSettings).map(List::size).orElse(1);
    }

    public static boolean hasSeveral(Map<String, String> clusterSettings) {
        return count(clusterSettings) > 1;
    }

    SharedTerm<Long> keyTtl() {
        return new SharedTerm<>(KEY_TTL, keyTtlMs, Math::min);
    }

    /** The shorter holds, since too short a time only costs searches and waits. */
    public static long agreedKeyTtlMs(long ownMs, Map<String, String> clusterSettings) {
        return Math.min(ownMs, KEY_TTL.findIn(clusterSettings).orElse(ownMs));
    }
}

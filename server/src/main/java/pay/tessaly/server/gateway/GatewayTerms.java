package pay.tessaly.server.gateway;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.placement.Terms;

/**
 * What one node is told about the gateways, beside what the cluster's settings hold. A payment's gateway is chosen by
 * its place in the list. A key that is replayed at another gateway, or after its time, moves money again.
 */
public record GatewayTerms(List<String> addresses, long keyTtlMs) implements Terms {
    static final String KEY_TTL = "gateway-key-ttl-ms";
    private static final String ADDRESSES = "gateways";

    /** A cluster that the first release founded lacks this, and may have changed an address since with no record. */
    private static final String ADDRESSES_CHECKED = "gateways-checked";

    /** How an address is known to be the gateway that the cluster has always had in its place. */
    enum Proof {
        NONE_NEEDED,
        /** The feed there must start with the {@link #mark}. */
        BY_MARK,
        /** There is no mark to compare with yet. */
        IMPOSSIBLE
    }

    public static GatewayTerms of(List<URI> urls, long keyTtlMs) {
        return new GatewayTerms(
                urls.stream()
                        .map(url -> url.getHost() + (url.getPort() < 0 ? "" : ":" + url.getPort()))
                        .toList(),
                keyTtlMs);
    }

    @Override
    public Map<String, String> settings() {
        return Map.of(
                ADDRESSES, String.join(",", addresses), ADDRESSES_CHECKED, "yes", KEY_TTL, Long.toString(keyTtlMs));
    }

    @Override
    public void check(Map<String, String> clusterSettings) {
        List<String> founded = founded(clusterSettings);
        boolean matches = founded.size() == addresses.size()
                && IntStream.range(0, founded.size())
                        .allMatch(place -> addresses.get(place).equals(founded.get(place))
                                || !founded.contains(addresses.get(place)));
        if (!matches) {
            throw new IllegalArgumentException(
                    "--gateway is %s, but the cluster was founded with %s; another number or order could move money twice"
                            .formatted(String.join(",", addresses), String.join(",", founded)));
        }
    }

    List<String> founded(Map<String, String> clusterSettings) {
        String founded = clusterSettings.get(ADDRESSES);
        return founded == null ? addresses : List.of(founded.split(","));
    }

    Proof proofOf(int place, Map<String, String> clusterSettings) {
        if (addresses.get(place).equals(founded(clusterSettings).get(place))) {
            return Proof.NONE_NEEDED;
        }
        if (mark(place, clusterSettings) != null) {
            return Proof.BY_MARK;
        }
        return clusterSettings.containsKey(ADDRESSES_CHECKED) ? Proof.IMPOSSIBLE : Proof.NONE_NEEDED;
    }

    /** The id of the operation in the first row of a gateway's feed, which no other gateway or account has. */
    static @Nullable String mark(int place, Map<String, String> clusterSettings) {
        return clusterSettings.get(markSetting(place));
    }

    static String markSetting(int place) {
        return "gateway-mark/" + place;
    }

    /** The cluster keeps the shortest that any node was given, since too short a time only costs searches. */
    public static long agreedKeyTtlMs(long ownMs, Map<String, String> clusterSettings) {
        String agreed = clusterSettings.get(KEY_TTL);
        return agreed == null ? ownMs : Math.min(ownMs, Long.parseLong(agreed));
    }
}

package pay.tessaly.server.gateway;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import pay.tessaly.cluster.placement.Terms;

/**
 * A payment's gateway is chosen by its place in the list. With another length or order, a key would be replayed at a
 * gateway that has never seen it, and move money again. A new address in an old place counts as the same gateway.
 */
public record GatewayList(List<String> addresses) implements Terms {
    private static final String SETTING = "gateways";

    public static GatewayList of(List<URI> urls) {
        return new GatewayList(urls.stream()
                .map(url -> url.getHost() + (url.getPort() < 0 ? "" : ":" + url.getPort()))
                .toList());
    }

    @Override
    public Map<String, String> settings() {
        return Map.of(SETTING, String.join(",", addresses));
    }

    @Override
    public void check(Map<String, String> clusterSettings) {
        String founded = clusterSettings.get(SETTING);
        if (founded != null && !matches(List.of(founded.split(",")))) {
            throw new IllegalArgumentException(
                    "--gateway is %s, but the cluster was founded with %s; another number or order could move money twice"
                            .formatted(String.join(",", addresses), founded));
        }
    }

    private boolean matches(List<String> founded) {
        return founded.size() == addresses.size()
                && IntStream.range(0, founded.size())
                        .allMatch(place -> addresses.get(place).equals(founded.get(place))
                                || !founded.contains(addresses.get(place)));
    }
}

package pay.tessaly.api;

import java.util.OptionalLong;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.directory.Refounding;

/**
 * The version of the settings by which a caller dates an administrative change. The directory turns the change down if another
 * call has had a word on its subject since. A caller that still waits then sends it again, and one that gave up doesn't.
 */
public final class SeenVersion {
    static final String HEADER = "tpay-settings-version";

    private static final long NONE_YET = 0;

    private SeenVersion() {}

    static OptionalLong of(Exchange exchange) {
        String given = exchange.request().headers().get(HEADER);
        if (given == null || !exchange.placement().featureLevel().atLeast(FeatureLevel.V0_6)) {
            return OptionalLong.empty();
        }
        if (!given.matches("[0-9]{1,18}")) {
            throw Problem.invalid("Tpay-Settings-Version", "must be 0, or one that the cluster gave");
        }
        return OptionalLong.of(Long.parseLong(given));
    }

    /** A lost cluster may have made the change, and its successor can't tell. So that caller is offered no version to go on with. */
    static Problem tooOld(Exchange exchange, long seen, long present) {
        return isForeign(exchange, seen)
                ? new Problem(
                        412,
                        "settings_restored",
                        "the cluster was restored since this call began, and may have made it already; read the setting, and make a new call if you still want the change")
                : Problem.oldSettings(present);
    }

    /** Another cluster's version says nothing of this one's settings, even if it is higher. */
    static long toCompare(Exchange exchange, long seen) {
        return isForeign(exchange, seen) ? NONE_YET : seen;
    }

    private static boolean isForeign(Exchange exchange, long seen) {
        return seen != NONE_YET && Refounding.isOfAnotherCluster(seen, exchange.placement());
    }

    public static boolean isMissing(Exchange exchange) {
        return exchange.placement().featureLevel().atLeast(FeatureLevel.V0_6)
                && of(exchange).orElse(NONE_YET) == NONE_YET;
    }

    /** Gives a version to a caller that has none, before any work is done for it. Without one, a late copy looks just like a new call. */
    public static void require(Exchange exchange) {
        if (isMissing(exchange)) {
            long version = exchange.placement().version();
            throw of(exchange).isPresent() ? Problem.oldSettings(version) : Problem.versionRequired(version);
        }
    }
}

package pay.tessaly.node;

import static pay.tessaly.node.NodeOptions.require;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import pay.tessaly.engine.gateway.GatewayProfile;
import picocli.CommandLine.Option;

/** How an operator weakens the profile that a gateway states. A wrong flag throws {@link IllegalArgumentException} and names the cause. */
public final class GatewayOptions {
    private static final Pattern DURATION = Pattern.compile("([0-9]{1,6})([smhd])");

    @Option(
            names = "--gateway-key-ttl",
            defaultValue = "24h",
            paramLabel = "TIME",
            description =
                    "Count on the gateway to remember keys for at most this long, even if its profile says more (default: ${DEFAULT-VALUE}).")
    private String keyTtl;

    @Option(
            names = "--gateway-profile",
            paramLabel = "FILE",
            description = "Count on no more than this profile, in JSON, even if the gateway states more.")
    private @Nullable Path profileFile;

    /** Null if none is declared. */
    public @Nullable GatewayProfile profile() {
        try {
            return profileFile == null ? null : GatewayProfile.parse(Files.readAllBytes(profileFile));
        } catch (IOException unreadable) {
            throw new IllegalArgumentException("--gateway-profile " + profileFile + " can't be read", unreadable);
        } catch (IllegalArgumentException wrong) {
            throw new IllegalArgumentException("--gateway-profile " + profileFile + ": " + wrong.getMessage(), wrong);
        }
    }

    public long keyTtlMs() {
        Matcher parts = DURATION.matcher(keyTtl);
        require(parts.matches(), "--gateway-key-ttl is a time such as 40s, 15m or 24h");
        TimeUnit unit = List.of(TimeUnit.SECONDS, TimeUnit.MINUTES, TimeUnit.HOURS, TimeUnit.DAYS)
                .get("smhd".indexOf(parts.group(2)));
        long ttlMs = unit.toMillis(Long.parseLong(parts.group(1)));
        GatewayProfile profile = Objects.requireNonNullElse(profile(), GatewayProfile.STANDARD);
        long leastMs = profile.leastKeyTtlMs();
        require(
                ttlMs >= leastMs,
                "--gateway-key-ttl must be at least %ds, since a request can be held up for %d"
                        .formatted(Math.ceilDiv(leastMs, 1000), profile.heldUpMs() / 1000));
        return ttlMs;
    }
}

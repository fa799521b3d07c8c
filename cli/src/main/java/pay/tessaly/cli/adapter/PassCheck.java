package pay.tessaly.cli.adapter;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Whether a passed 3-D Secure challenge is dated. Only a shopper can pass one, so this reads one that has been.
 *
 * @param passed the gateway's id of that authorization
 */
record PassCheck(Adapter adapter, @Nullable String passed) {
    private static final Duration CLOCKS_APART = Duration.ofMinutes(5);

    Finding run() {
        if (passed == null) {
            return Finding.untested("pass a challenge, and give --passed-authorization");
        }
        JsonNode authorization = adapter.read(passed);
        Breach.unless(
                authorization.path("type").asString("").equals("authorization")
                        && Adapter.statusOf(authorization).equals("succeeded"),
                () -> "--passed-authorization is no authorization that has succeeded: " + authorization);
        Breach.unless(
                authorization.hasNonNull("passed_at"),
                () -> "a pass has no passed_at, so one that is read only after its deadline times out");
        String text = authorization.path("passed_at").asString("");
        try {
            Breach.unless(
                    Instant.parse(text).isBefore(Instant.now().plus(CLOCKS_APART)),
                    () -> "passed_at is in the future: " + text);
        } catch (DateTimeException _) {
            throw new Breach("passed_at must be an RFC 3339 time, but is " + authorization.path("passed_at"));
        }
        return Finding.passed("a pass has its time");
    }
}

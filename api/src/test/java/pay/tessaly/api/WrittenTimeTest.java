package pay.tessaly.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class WrittenTimeTest {
    private static final Pattern FORM = Pattern.compile("(?i)([0-9]{4}-[0-9]{2}-[0-9]{2})[T ]"
            + "([0-9]{2}:[0-9]{2}(?::[0-9]{2}(?:\\.[0-9]{0,9})?)?)(Z|[-+ ][0-9]{2}(?::?[0-9]{2}){0,2})");
    private static final List<String> TIMES = List.of(
            "2027-01-31T09:30:00Z",
            "2028-02-29t23:59:59.123456789-01:30",
            "2027-12-30 00:00 0100",
            "1969-06-01T10:20:30.+17:00:05");
    private static final String DAMAGE = "0123456789-+:. TtZz\u0663";

    @Test
    void readsDamagedTimesAsTheJdkDoes() {
        var random = new Random(1);
        int valid = 0;
        for (int i = 0; i < 100_000; i++) {
            var text = new StringBuilder(TIMES.get(i % TIMES.size()));
            for (int left = random.nextInt(4); left > 0; left--) {
                int at = random.nextInt(text.length() + 1);
                String put = String.valueOf(DAMAGE.charAt(random.nextInt(DAMAGE.length())));
                text.replace(at, at + random.nextInt(2), put.repeat(random.nextInt(2)));
            }
            String expected = byJdk(text.toString());
            assertThat(read(text.toString())).as(text.toString()).isEqualTo(expected);
            valid += expected.isEmpty() ? 0 : 1;
        }
        assertThat(valid).isBetween(30_000, 70_000);
    }

    private static String read(String text) {
        WrittenTime time = WrittenTime.parse(text);
        try {
            return time != null && time.hasOffset() ? time.toInstant().toString() : "";
        } catch (DateTimeException _) {
            return "";
        }
    }

    private static String byJdk(String text) {
        Matcher parts = FORM.matcher(text);
        try {
            return parts.matches()
                    ? LocalDateTime.parse(parts.group(1) + 'T' + parts.group(2))
                            .toInstant(ZoneOffset.of(
                                    parts.group(3).replace(' ', '+').replace('z', 'Z')))
                            .toString()
                    : "";
        } catch (DateTimeException _) {
            return "";
        }
    }
}

package pay.tessaly.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class TimetableTest {
    private static final ZoneId PARIS = ZoneId.of("Europe/Paris");

    /** In 2027, Paris skips 02:00 to 03:00 on March 28, and has that hour twice on October 31. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0 6 * * MON | 2027-03-22T05:00:00Z | 2027-03-29T04:00:00Z
            30 2 * * *  | 2027-03-27T01:30:00Z | 2027-03-28T01:30:00Z
            30 2 * * *  | 2027-03-28T01:30:00Z | 2027-03-29T00:30:00Z
            30 2 * * *  | 2027-10-30T00:30:00Z | 2027-10-31T00:30:00Z
            30 2 * * *  | 2027-10-31T00:30:00Z | 2027-11-01T01:30:00Z
            0 0 1 * *   | 2027-01-31T23:00:00Z | 2027-02-28T23:00:00Z
            0 0 29 2 *  | 2024-02-28T23:00:00Z | 2028-02-28T23:00:00Z
            """)
    void eachTimeComesOnce(String cron, Instant one, Instant next) {
        var times = new Timetable(cron, PARIS);
        assertThat(times.nextAfter(one.toEpochMilli())).isEqualTo(next.toEpochMilli());
        assertThat(times.nextAfter(next.toEpochMilli() - 1)).isEqualTo(next.toEpochMilli());
        assertThat(times.lastTimeBy(next.toEpochMilli() - 1)).isEqualTo(one.toEpochMilli());
        assertThat(times.lastTimeBy(next.toEpochMilli())).isEqualTo(next.toEpochMilli());
    }

    @Test
    @ExpectedToFail(value = "cron-refuses-sunday-to-thursday", withExceptions = IllegalArgumentException.class)
    void aRangeOfDaysMayBeginOnSunday() {
        long fridayMs = Instant.parse("2027-01-08T12:00:00Z").toEpochMilli();
        assertThat(new Timetable("0 6 * * SUN-THU", PARIS).nextAfter(fridayMs))
                .isEqualTo(Instant.parse("2027-01-10T05:00:00Z").toEpochMilli());
    }

    @Test
    void aDayThatNeverComesHasNoTime() {
        assertThat(new Timetable("0 0 30 2 *", PARIS).nextAfter(1_800_000_000_000L))
                .isEqualTo(Long.MAX_VALUE);
    }
}

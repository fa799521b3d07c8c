package pay.tessaly.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    void aRangeOfDaysMayBeginOnSunday() {
        long fridayMs = Instant.parse("2027-01-08T12:00:00Z").toEpochMilli();
        assertThat(new Timetable("0 6 * * SUN-THU", PARIS).nextAfter(fridayMs))
                .isEqualTo(Instant.parse("2027-01-10T05:00:00Z").toEpochMilli());
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            0 6 */2 * MON          ; 2027-01-10T12:00:00Z ; 2027-01-11T05:00:00Z
            0 6 */2 * MON          ; 2027-01-11T12:00:00Z ; 2027-01-13T05:00:00Z
            0 6 * * SUN-SUN        ; 2027-01-10T12:00:00Z ; 2027-01-17T05:00:00Z
            0 6 * * 1||0 7 * * 2   ; 2027-01-11T12:00:00Z ; 2027-01-12T06:00:00Z
            """)
    void whatOnlyASavedScheduleMayHaveRunsAsBefore(String cron, Instant after, Instant next) {
        assertThat(CronRules.problemOf(cron)).isNotNull();
        assertThat(new Timetable(cron, PARIS).nextAfter(after.toEpochMilli())).isEqualTo(next.toEpochMilli());
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            0 6 * * sun-thu/2,FRI  ; true
            0 6 * * FRI-SUN        ; true
            0 6 * * */2            ; true
            0 6 * * 0/2            ; true
            0 6 29 FEB *           ; true
            0 6 30,31 2,12 *       ; true
            0 6 31 */2 *           ; true
            0 6 31 2,4 *           ; false
            0 6 30-31 FEB *        ; false
            0 6 1 * MON            ; false
            0 6 * * 3,SUN-7        ; false
            0 6 * * 1/2            ; false
            0|1 6|7|8 * * *        ; false
            0 6 * *                ; false
            0 6 * * SAT-MON        ; false
            """)
    void aNewScheduleMustBeClear(String cron, boolean isTaken) {
        assertThat(CronRules.problemOf(cron) == null).isEqualTo(isTaken);
    }

    @Test
    void aDayThatNeverComesHasNoTime() {
        assertThat(new Timetable("0 0 30 2 *", PARIS).nextAfter(1_800_000_000_000L))
                .isEqualTo(Long.MAX_VALUE);
    }
}

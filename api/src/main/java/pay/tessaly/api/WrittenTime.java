package pay.tessaly.api;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** The numbers in a time of RFC 3339, or of its usual variants. An order can have one for each leg, and the JDK's parser cost more than all its JSON. */
final class WrittenTime {
    private static final int NO_OFFSET = 0;

    private final char[] text;
    private final int year;
    private final int month;
    private final int day;
    private final int hour;
    private final int minute;
    private int second;
    private int nanos;
    private int offsetSign = NO_OFFSET;
    /** Hours, minutes and seconds. */
    private final int[] offset = new int[3];

    private int at;
    private boolean isWellFormed = true;

    private WrittenTime(char[] text) {
        this.text = text;
        year = number(4);
        month = numberAfter(take('-'));
        day = numberAfter(take('-'));
        hour = numberAfter(take('T') || take('t') || take(' '));
        minute = numberAfter(take(':'));
        if (take(':')) {
            readSeconds();
        }
        readOffset();
    }

    /** Null if the text has another form. */
    static @Nullable WrittenTime parse(String text) {
        var time = new WrittenTime(text.toCharArray());
        return time.isWellFormed && time.at == text.length() ? time : null;
    }

    boolean hasOffset() {
        return offsetSign != NO_OFFSET;
    }

    /** @throws java.time.DateTimeException if there is no such day, time of day or offset */
    Instant toInstant() {
        return LocalDateTime.of(year, month, day, hour, minute, second, nanos)
                .toInstant(ZoneOffset.ofHoursMinutesSeconds(
                        offsetSign * offset[0], offsetSign * offset[1], offsetSign * offset[2]));
    }

    private void readSeconds() {
        second = number(2);
        if (take('.')) {
            for (int unit = 100_000_000; unit > 0 && isAtDigit(); unit /= 10) {
                nanos += unit * number(1);
            }
        }
    }

    /** A plus that wasn't escaped in a query has become a space. */
    private void readOffset() {
        if (take('Z') || take('z')) {
            offsetSign = 1;
        } else if (take('+') || take(' ') || take('-')) {
            offsetSign = text[at - 1] == '-' ? -1 : 1;
            offset[0] = number(2);
            boolean hasColons = at < text.length && text[at] == ':';
            for (int part = 1; part < offset.length && at < text.length; part++) {
                offset[part] = numberAfter(take(':') == hasColons);
            }
        }
    }

    private int numberAfter(boolean hasSeparator) {
        isWellFormed &= hasSeparator;
        return number(2);
    }

    private int number(int digits) {
        int value = 0;
        for (int i = 0; i < digits; i++) {
            if (isAtDigit()) {
                value = value * 10 + text[at++] - '0';
            } else {
                isWellFormed = false;
            }
        }
        return value;
    }

    private boolean isAtDigit() {
        return at < text.length && text[at] >= '0' && text[at] <= '9';
    }

    private boolean take(char expected) {
        boolean isNext = at < text.length && text[at] == expected;
        at += isNext ? 1 : 0;
        return isNext;
    }
}

package pay.tessaly.load.report;

/**
 * One limit of a workload beside what was measured.
 *
 * @param field its name in the file; one that starts with {@code min_} is a floor, and any other a ceiling
 * @param scope the window, or empty for the whole run
 * @param value NaN if there was nothing to measure, which meets no limit
 */
public record Limit(String field, String scope, double limit, double value) {
    public boolean isFloor() {
        return field.startsWith("min_");
    }

    public boolean isMet() {
        return isFloor() ? value >= limit : value <= limit;
    }
}

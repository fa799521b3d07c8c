package pay.tessaly.cli.bench;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The series of one answer from {@code /metrics}, by name and labels as they are written there. */
record Scrape(Map<String, Double> series) {
    static final Scrape EMPTY = new Scrape(Map.of());

    private static final Pattern SAMPLE = Pattern.compile("(?m)^(tpay_\\S+) ([0-9.Ee+-]+)$");
    private static final Pattern BOUND = Pattern.compile("le=\"([0-9.]+)\"");

    static Scrape parse(String text) {
        Map<String, Double> series = new HashMap<>();
        SAMPLE.matcher(text).results().forEach(sample -> series.put(sample.group(1), Double.valueOf(sample.group(2))));
        return new Scrape(series);
    }

    Scrape plus(Scrape other, int sign) {
        Map<String, Double> sum = new HashMap<>(series);
        other.series.forEach((name, value) -> sum.merge(name, sign * value, Double::sum));
        return new Scrape(sum);
    }

    /** @param label such as {@code kind="ledger"}, or empty for the sum over all */
    double total(String name, String label) {
        return series.entrySet().stream()
                .filter(each -> matches(each.getKey(), name, label))
                .mapToDouble(Map.Entry::getValue)
                .sum();
    }

    double meanMs(String histogram, String label) {
        return 1000 * total(histogram + "_sum", label) / total(histogram + "_count", label);
    }

    /** The lowest bound of a bucket that holds this share of one series' times. Infinite if none does. */
    double boundMs(String histogram, String label, double share) {
        double needed = share * total(histogram + "_count", label);
        return series.entrySet().stream()
                .filter(each -> matches(each.getKey(), histogram + "_bucket", label) && each.getValue() >= needed)
                .map(each -> BOUND.matcher(each.getKey()))
                .filter(Matcher::find)
                .map(bound -> 1000 * Double.parseDouble(bound.group(1)))
                .min(Comparator.naturalOrder())
                .orElse(Double.POSITIVE_INFINITY);
    }

    private static boolean matches(String series, String name, String label) {
        return (series.equals(name) || series.startsWith(name + "{")) && series.contains(label);
    }
}

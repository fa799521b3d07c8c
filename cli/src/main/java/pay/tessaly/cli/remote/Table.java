package pay.tessaly.cli.remote;

import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Rows in aligned columns. Under headings, a column of numbers is aligned to the right. */
public final class Table {
    private static final Pattern NUMBER_OR_EMPTY = Pattern.compile("-?[0-9]*");

    /** Users' text mustn't steer the terminal or fake a row. */
    private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");

    private final List<List<String>> rows = new ArrayList<>();
    private final boolean headed;

    public Table(String... headings) {
        headed = headings.length > 0;
        if (headed) {
            add(List.of(headings));
        }
    }

    public Table add(List<String> cells) {
        rows.add(cells.stream()
                .map(cell -> CONTROL.matcher(cell).replaceAll("\uFFFD"))
                .toList());
        return this;
    }

    public void print(PrintStream out) {
        if (rows.isEmpty()) {
            return;
        }
        String format = IntStream.range(0, rows.getFirst().size())
                .mapToObj(this::format)
                .collect(Collectors.joining("  "));
        rows.forEach(row -> out.println(format.formatted(row.toArray()).stripTrailing()));
    }

    private String format(int column) {
        List<String> cells = rows.stream().map(row -> row.get(column)).toList();
        int width = Math.max(1, cells.stream().mapToInt(String::length).max().orElseThrow());
        boolean numbers = headed && cells.stream().skip(1).allMatch(NUMBER_OR_EMPTY.asMatchPredicate());
        return (numbers ? "%" : "%-") + width + "s";
    }
}

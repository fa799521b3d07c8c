package pay.tessaly.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import pay.tessaly.cli.local.CommandFailure;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import tools.jackson.databind.JsonNode;

/** Prints the API's answers: as tables for people, or unchanged for scripts. */
public final class Output {
    /** UTF-8 whatever the locale, or a statement saved from cron would lose its accents. */
    public static final PrintStream OUT = new PrintStream(System.out, true, UTF_8);

    @Option(
            names = "--json",
            scope = ScopeType.INHERIT,
            description = "Print the API's JSON. A list is one line for each item.")
    private boolean json;

    /** So that a long list isn't read to its end for nothing, and no cursor is given out past what was lost. */
    public static void requireWritten() {
        if (OUT.checkError()) {
            throw CommandFailure.outputLost();
        }
    }

    public boolean isJson() {
        return json;
    }

    /** For an answer that a sentence tells better than a table. */
    public void say(JsonNode answer, String sentence) {
        OUT.println(json ? answer.toPrettyString() : sentence);
    }

    /** An object's plain fields, a line each, and then a table for each list in it. */
    public void object(JsonNode answer) {
        if (json) {
            OUT.println(answer.toPrettyString());
            return;
        }
        Map<String, JsonNode> fields = flatten("", answer, new LinkedHashMap<>());
        Table plain = new Table();
        fields.forEach((name, value) -> {
            if (!isList(value) && !cell(value).isEmpty()) {
                plain.add(List.of(name.replaceAll("[_/]", " ") + ":", cell(value)));
            }
        });
        plain.print(OUT);
        fields.values().stream().filter(Output::isList).forEach(list -> {
            OUT.println();
            list(list);
        });
    }

    /** @param columns the fields to show, such as {@code paid/count}; with none given, all are shown */
    public void list(JsonNode items, String... columns) {
        if (json) {
            items.forEach(OUT::println);
            return;
        }
        if (items.isEmpty()) {
            OUT.println("There are none.");
            return;
        }
        List<String> names = columns.length > 0
                ? List.of(columns)
                : items.valueStream()
                        .flatMap(item -> flatten("", item, new LinkedHashMap<>()).keySet().stream())
                        .distinct()
                        .toList();
        Table table = new Table(names.stream()
                .map(name -> name.replace('/', '_').toUpperCase(Locale.ROOT))
                .toArray(String[]::new));
        items.forEach(item ->
                table.add(names.stream().map(name -> cell(item.at("/" + name))).toList()));
        table.print(OUT);
    }

    private static Map<String, JsonNode> flatten(String prefix, JsonNode object, Map<String, JsonNode> into) {
        object.forEachEntry((name, value) -> {
            if (value.isObject()) {
                flatten(prefix + name + "/", value, into);
            } else {
                into.put(prefix + name, value);
            }
        });
        return into;
    }

    private static boolean isList(JsonNode value) {
        return value.path(0).isObject();
    }

    private static String cell(JsonNode value) {
        if (!value.isContainer()) {
            return value.asString("");
        }
        return value.valueStream().map(Output::cell).collect(Collectors.joining(value.isArray() ? ", " : " "));
    }
}

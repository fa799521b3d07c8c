package pay.tessaly.cli.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Says which stage of a checkout a stack belongs to, by the rules in {@code stages.txt}. */
final class Stages {
    private static final String OTHER = "Other";

    private record Rule(String stage, Pattern frames) {}

    private final List<Rule> rules;
    private final Map<String, Optional<String>> stageOfFrame = new HashMap<>();

    private Stages(List<Rule> rules) {
        this.rules = rules;
    }

    static Stages read() throws IOException {
        try (InputStream text = Objects.requireNonNull(Stages.class.getResourceAsStream("stages.txt"))) {
            return new Stages(new String(text.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("#"))
                    .map(line -> line.split(" = ", 2))
                    .map(rule -> new Rule(rule[0], Pattern.compile(rule[1])))
                    .toList());
        }
    }

    List<String> names() {
        return Stream.concat(rules.stream().map(Rule::stage), Stream.of(OTHER))
                .distinct()
                .toList();
    }

    /** Gives a collapsed stack, such as {@code outer;inner 12}, its stage as the outermost frame. */
    String label(String stack) {
        return List.of(stack.substring(0, stack.lastIndexOf(' ')).split(";", -1)).reversed().stream()
                        .flatMap(frame -> stageOfFrame.computeIfAbsent(frame, this::match).stream())
                        .findFirst()
                        .orElse(OTHER)
                + ';'
                + stack;
    }

    private Optional<String> match(String frame) {
        return rules.stream()
                .filter(rule -> rule.frames.matcher(frame).find())
                .map(Rule::stage)
                .findFirst();
    }
}

package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DocsTest {
    @Test
    void theTableOfCommandsHasThemAll() throws IOException {
        assertThat(Files.readString(Path.of("../docs/reference/commands.md")))
                .contains(Commands.all().stream()
                        .map(command -> "`" + Commands.nameOf(command) + "`")
                        .toList());
    }

    @Test
    void theWalkThroughTheCodeNamesOnlyWhatExists() throws IOException {
        StringBuilder types = new StringBuilder();
        Map<String, String> sources = new HashMap<>();
        for (String module : List.of("base", "money", "cluster", "http", "engine", "backoffice", "api")) {
            try (Stream<Path> files = Files.walk(Path.of("..", module, "src/main/java"))) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    String source = Files.readString(file);
                    sources.merge(file.getFileName().toString(), source, String::concat);
                    types.append(source);
                }
            }
        }
        Matcher named = Pattern.compile("`([A-Z][a-z]\\w*)(?:\\.(\\w+))?`")
                .matcher(Files.readString(Path.of("../docs/internals/one-checkout.md")));
        assertThat(named.results()
                        .filter(name -> name.group(2) == null
                                ? !sources.containsKey(name.group(1) + ".java")
                                        && types.indexOf("record " + name.group(1) + '(') < 0
                                : !sources.getOrDefault(name.group(1) + ".java", "")
                                        .contains(' ' + name.group(2) + '('))
                        .map(MatchResult::group))
                .isEmpty();
    }
}

package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DocsTest {
    private static final Path ROOT = Path.of("..");
    private static final Pattern LINK = Pattern.compile("]\\((?!https?:)([^)#]*)(?:#([^)]+))?\\)");
    private static final Pattern PAGE = Pattern.compile("\\b(docs/[\\w/-]+\\.md)(?:#([\\w-]+))?");
    private static final Pattern WORD = Pattern.compile("\\S+");
    private static final int MAX_WORDS = 33_000;

    @Test
    void theManualStaysUnderItsWordLimit() throws IOException {
        long words = 0;
        for (Path page : files("docs", ".md")) {
            words += WORD.matcher(Files.readString(page)).results().count();
        }

        assertThat(words).as("the words of docs/, as `wc -w` counts them").isLessThan(MAX_WORDS);
    }

    @Test
    void theIndexListsEveryPage() throws IOException {
        Path index = ROOT.resolve("docs/README.md");
        assertThat(Files.readString(index))
                .contains(files("docs", ".md").stream()
                        .filter(page -> !page.equals(index))
                        .map(page -> "](" + ROOT.resolve("docs").relativize(page) + ")")
                        .toList());
    }

    @Test
    void everyLinkLeadsToItsPageAndHeading() throws IOException {
        List<Path> pages = new ArrayList<>(files("docs", ".md"));
        pages.add(ROOT.resolve("README.md"));
        pages.add(ROOT.resolve("CHANGELOG.md"));
        for (Path page : pages) {
            for (MatchResult link :
                    LINK.matcher(Files.readString(page)).results().toList()) {
                assertExists(page, link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1)), link);
            }
        }
    }

    @Test
    void alertsMessagesAndTheJournalNameOnlyPagesThatExist() throws IOException {
        List<Path> sources = new ArrayList<>(files("deploy", ""));
        sources.addAll(files("journal", ".md"));
        sources.addAll(files("console/src", ".js"));
        for (String module : List.of("cluster", "engine", "backoffice", "api", "node", "daemon", "cli", "client")) {
            sources.addAll(files(module + "/src/main", ".java"));
        }
        for (Path source : sources) {
            for (MatchResult path :
                    PAGE.matcher(Files.readString(source)).results().toList()) {
                assertExists(source, ROOT.resolve(path.group(1)), path);
            }
        }
    }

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
        for (String module : List.of("base", "money", "cluster", "http", "engine", "backoffice", "api", "node")) {
            for (Path file : files(module + "/src/main/java", "")) {
                String source = Files.readString(file);
                sources.merge(file.getFileName().toString(), source, String::concat);
                types.append(source);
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

    /** @param link its second group, if it has one, is a heading's anchor */
    private static void assertExists(Path source, Path target, MatchResult link) throws IOException {
        assertThat(target).as("%s in %s", link.group(), source).exists();
        if (link.group(2) != null) {
            assertThat(Files.readAllLines(target))
                    .as("%s in %s", link.group(), source)
                    .filteredOn(line -> line.startsWith("#"))
                    .map(DocsTest::anchorOf)
                    .contains(link.group(2));
        }
    }

    private static String anchorOf(String heading) {
        return heading.toLowerCase(Locale.ROOT)
                .replaceAll("[^\\w -]", "")
                .strip()
                .replace(' ', '-');
    }

    private static List<Path> files(String folder, String ending) throws IOException {
        try (Stream<Path> all = Files.walk(ROOT.resolve(folder))) {
            return all.filter(Files::isRegularFile)
                    .filter(file -> file.toString().endsWith(ending))
                    .toList();
        }
    }
}

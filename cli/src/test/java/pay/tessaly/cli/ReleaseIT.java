package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.bouncycastle.openssl.PEMParser;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cli.bench.BenchCommand;
import pay.tessaly.load.LoadCommand;
import pay.tessaly.node.NodeCommand;

@Alone
class ReleaseIT {
    private static final Pattern LINK = Pattern.compile("]\\((?!https?:)([^)#]+)");
    private static final Pattern PATH = Pattern.compile("\\b(?:examples|scripts|deploy|workloads)/[\\w./-]*\\w");

    /** The package's README says that these need the source. */
    private static final Pattern OF_THE_SOURCE =
            Pattern.compile("scripts/(simulate|plant-bugs|power-cut|release)\\.sh|scripts/planted.*");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path folder;

    private static Path unpacked;

    @BeforeAll
    static void unpack() throws Exception {
        String archive = run(Tpay.inCheckout("scripts/release.sh"), folder.toString());
        unpacked = Files.createDirectory(folder.resolve("a folder with spaces"));
        run("tar", "-xzf", archive.strip(), "-C", unpacked.toString(), "--strip-components=1");
    }

    @Test
    void itHasWhatItsDocumentsName() throws IOException {
        List<Path> named = new ArrayList<>();
        for (Path page : documents()) {
            String text = page.toString().endsWith(".md") ? Files.readString(page) : "";
            LINK.matcher(text).results().forEach(link -> named.add(page.resolveSibling(link.group(1))));
            PATH.matcher(text)
                    .results()
                    .filter(path -> !OF_THE_SOURCE.matcher(path.group()).matches())
                    .forEach(path -> named.add(unpacked.resolve(path.group())));
        }
        assertThat(named).isNotEmpty().filteredOn(Files::notExists).isEmpty();
        assertThat(unpacked.resolve("journal")).doesNotExist();
        assertThat(unpacked.resolve("openapi.json")).content().contains("\"/v1/checkouts/{id}\"");
    }

    @Test
    void everyLibraryIsAmongTheNotices() throws IOException {
        List<PathMatcher> noted = Pattern.compile("(?m)^\\| `(\\S+)`")
                .matcher(Files.readString(unpacked.resolve("THIRD-PARTY.md")))
                .results()
                .map(row -> FileSystems.getDefault().getPathMatcher("glob:" + row.group(1)))
                .toList();
        assertThat(list("lib"))
                .map(Path::getFileName)
                .filteredOn(jar -> !jar.toString().startsWith("tessaly-"))
                .allMatch(jar -> noted.stream().anyMatch(row -> row.matches(jar)), "in THIRD-PARTY.md");
        assertThat(unpacked.resolve("licenses/jackson-core/LICENSE")).content().contains("Apache License");
    }

    @Test
    void aNodesClassPathHasNoLoadGeneratorOrBenchmark() throws Exception {
        Map<String, String> environment =
                Map.of("TPAY_LIB", "", "TPAY_JAVA_OPTS", "-XshowSettings:properties -XX:-AlwaysPreTouch");
        String said = Tpay.startProgram(unpacked.resolve("tpay").toString(), folder, environment, "node", "--help")
                .expectExit(0);
        Path daemon = unpacked.toRealPath().resolve("lib/tessaly-daemon.jar");
        assertThat(said).contains("java.class.path = " + daemon + "\n    java.class.version", "Run one node");

        try (var jar = new JarFile(daemon.toFile())) {
            assertThat(jar.getManifest()
                            .getMainAttributes()
                            .getValue("Class-Path")
                            .split(" "))
                    .allSatisfy(name -> assertThat(daemon.resolveSibling(name)).exists());
        }
        try (var loader = new URLClassLoader(new URL[] {daemon.toUri().toURL()}, null)) {
            // Without Bouncy Castle, Netty would refuse a private key that isn't in PKCS #8.
            assertThat(List.of(NodeCommand.class, PEMParser.class, LoadCommand.class, BenchCommand.class))
                    .filteredOn(type -> loader.findResource(type.getName().replace('.', '/') + ".class") != null)
                    .containsExactly(NodeCommand.class, PEMParser.class);
        }
    }

    @Test
    void theExampleShopCompilesThere() throws Exception {
        Map<String, String> environment = Map.of("TPAY_LIB", "", "TPAY_URL", "nowhere", "TPAY_KEY", "k");
        assertThat(Tpay.startProgram(unpacked.resolve("examples/shop/run").toString(), folder, environment)
                        .expectExit(1))
                .contains("a node's URL must be");
    }

    private static List<Path> documents() throws IOException {
        try (Stream<Path> manual = Files.walk(unpacked.resolve("docs"))) {
            return Stream.concat(list("").stream(), manual).toList();
        }
    }

    private static List<Path> list(String name) throws IOException {
        try (Stream<Path> files = Files.list(unpacked.resolve(name))) {
            return files.toList();
        }
    }

    @Test
    void theArchiveRunsTheDemoOutsideTheCheckout() throws Exception {
        try (Tpay demo = Tpay.startProgram(
                unpacked.resolve("tpay").toString(), folder, Map.of("TPAY_LIB", ""), "demo", "--keep=cluster")) {
            assertThat(demo.expectExit(0)).contains("is killed", "The audit is clean");
        }
        assertThat(unpacked.resolve("README.md"))
                .content()
                .contains("\n./tpay up")
                .doesNotContain("\n./test", "You need Linux, Maven");
        assertThat(unpacked.resolve("target")).as("nothing was built").doesNotExist();
    }

    private static String run(String program, String... arguments) throws Exception {
        return Tpay.startProgram(program, folder, Map.of(), arguments).expectExit(0);
    }
}

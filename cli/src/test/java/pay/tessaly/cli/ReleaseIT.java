package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class ReleaseIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void theArchiveRunsTheDemoOutsideTheCheckout() throws Exception {
        String archive = run(Tpay.inCheckout("scripts/release.sh"), folder.toString());
        Path unpacked = Files.createDirectory(folder.resolve("a folder with spaces"));
        run("tar", "-xzf", archive.strip(), "-C", unpacked.toString(), "--strip-components=1");

        try (Tpay demo = Tpay.startProgram(
                unpacked.resolve("tpay").toString(), folder, Map.of("TPAY_LIB", ""), "demo", "--keep=cluster")) {
            assertThat(demo.expectExit(0)).contains("is killed", "The audit is clean");
        }
        assertThat(unpacked.resolve("README.md"))
                .content()
                .contains("\n./tpay up")
                .doesNotContain("\n./test");
        assertThat(unpacked.resolve("target")).as("nothing was built").doesNotExist();
    }

    private String run(String program, String... arguments) throws Exception {
        return Tpay.startProgram(program, folder, Map.of(), arguments).expectExit(0);
    }
}

package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cli.local.Secrets;

class NativeLibrariesIT {
    @TempDir
    Path folder;

    /** Only an archive needs Zstandard, and this node has none. */
    @Test
    void aNodeThatCanNotUnpackALibrarySaysSoAtItsStart() throws IOException, InterruptedException {
        Map<String, String> environment = new HashMap<>(Secrets.fresh().environment());
        environment.put("TPAY_JAVA_OPTS", "-DZstdTempFolder=" + folder.resolve("gone"));
        String line = "node --name n1 --data data --http 127.0.0.1:2 --listen 127.0.0.1:1 --join 127.0.0.1:1"
                + " --gateway http://127.0.0.1:1";
        try (Tpay node = Tpay.start(folder, environment, line.split(" "))) {
            assertThat(node.expectExit(1)).contains("can't load the native library of Zstandard", "-Djava.io.tmpdir");
        }
    }
}

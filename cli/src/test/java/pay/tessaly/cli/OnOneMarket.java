package pay.tessaly.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** A class whose tests share one cluster. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class OnOneMarket {
    Market market;

    @BeforeAll
    void start(@TempDir Path folder) throws IOException, InterruptedException {
        market = new Market(folder);
    }

    @AfterAll
    void stop() throws IOException {
        market.close();
    }
}

package pay.tessaly.daemon;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.joran.JoranConfigurator;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.joran.spi.JoranException;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import pay.tessaly.node.NodeLog;

/** A node's own configuration of the log, on an output that takes nothing until it is released. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UnreadLogTest {
    private static final int LINES = 20_000;

    private final PrintStream realOutput = System.out;
    private final CompletableFuture<Void> reader = new CompletableFuture<>();
    private final LoggerContext log = new LoggerContext();
    private final ByteArrayOutputStream written = new ByteArrayOutputStream();

    @BeforeEach
    void configure() throws JoranException {
        System.setOut(new PrintStream(written) {
            @Override
            public void write(byte[] bytes, int from, int length) {
                reader.join();
                super.write(bytes, from, length);
            }
        });
        log.setMDCAdapter(new LogbackMDCAdapter());
        var configurator = new JoranConfigurator();
        configurator.setContext(log);
        configurator.doConfigure(NodeMain.class.getResource("/logback-node.xml"));
    }

    @AfterEach
    void release() {
        reader.complete(null);
        log.stop();
        System.setOut(realOutput);
    }

    @Test
    void loggingGoesOnAndEachLineIsWrittenOrCounted() throws InterruptedException {
        long before = NodeLog.droppedLines();
        for (int line = 0; line < LINES; line++) {
            log.getLogger("test").warn("numbered {}", line);
        }
        long dropped = NodeLog.droppedLines() - before;
        assertThat(dropped).isBetween(1L, LINES - 16_384L);

        reader.complete(null);
        while (numberedLines() < LINES - dropped) {
            Thread.sleep(20);
        }
        assertThat(numberedLines()).isEqualTo(LINES - dropped);
    }

    @Test
    void aNodeThatStopsDoesNotWaitForTheReader() {
        log.getLogger("test").error("numbered last");
        NodeLog.close(log);
        assertThat(numberedLines()).isZero();
    }

    private long numberedLines() {
        return written.toString(UTF_8)
                .lines()
                .filter(line -> line.contains("numbered"))
                .count();
    }
}

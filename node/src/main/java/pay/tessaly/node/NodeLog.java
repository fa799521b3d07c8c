package pay.tessaly.node;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import net.logstash.logback.appender.listener.AppenderListener;
import org.slf4j.LoggerFactory;
import pay.tessaly.engine.metrics.Metric;
import pay.tessaly.engine.metrics.Readings;

/** The queue between a node and its standard output, which {@code logback-node.xml} sets up. */
public final class NodeLog {
    private static final long MAX_CLOSE_MS = 1000;
    private static final LongAdder DROPPED = new LongAdder();

    private NodeLog() {}

    /** Hears of each line that found the queue full. */
    public static final class DropCounter implements AppenderListener<ILoggingEvent> {
        @Override
        public void eventAppendFailed(Appender<ILoggingEvent> appender, ILoggingEvent line, Throwable reason) {
            DROPPED.increment();
        }
    }

    public static long droppedLines() {
        return DROPPED.sum();
    }

    static void addTo(Readings readings) {
        readings.add(Metric.LOG_LINES_DROPPED, droppedLines());
    }

    static void close() {
        close((LoggerContext) LoggerFactory.getILoggerFactory());
    }

    /** Writes what is queued, or gives up. Logback's own stop would wait for ever behind a write that hangs. */
    public static void close(LoggerContext log) {
        CompletableFuture.runAsync(log::stop, Thread.ofPlatform().daemon()::start)
                .completeOnTimeout(null, MAX_CLOSE_MS, TimeUnit.MILLISECONDS)
                .join();
    }
}

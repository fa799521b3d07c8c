package pay.tessaly.simulation.world;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import ch.qos.logback.core.UnsynchronizedAppenderBase;

/** Puts the nodes' log into the run's trace. An exception that was logged and swallowed fails the run, and so does a replica that takes a peer for different. */
public final class NodeLogs extends UnsynchronizedAppenderBase<ILoggingEvent> {
    private static final ScopedValue<Timeline> RUN = ScopedValue.newInstance();

    public static void during(Timeline time, Runnable run) {
        ScopedValue.where(RUN, time).run(run);
    }

    @Override
    protected void append(ILoggingEvent event) {
        if (!RUN.isBound()) {
            return;
        }
        Timeline time = RUN.get();
        time.trace(() -> time.actor + " logs: " + event.getFormattedMessage());
        if (event.getLoggerName().startsWith("pay.tessaly.cluster")) {
            time.count("log: " + event.getMessage().lines().findFirst().orElse(""), 1);
        }
        if (event.getLevel() == Level.ERROR && event.getLoggerName().endsWith(".Agreement")) {
            time.fail(time.actor + " logs: " + event.getFormattedMessage(), null);
        }
        if (event.getLevel() == Level.ERROR
                && event.getThrowableProxy() instanceof ThrowableProxy thrown
                && !(thrown.getThrowable() instanceof InjectedBug)) {
            time.fail(time.actor + " swallowed an exception: " + event.getFormattedMessage(), thrown.getThrowable());
        }
    }
}

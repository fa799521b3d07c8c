package pay.tessaly.daemon.rehearsal;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import pay.tessaly.cluster.io.ScratchThreads;

/** Keeps what a rehearsal's nodes say out of the real node's log. */
public final class ScratchLogFilter extends Filter<ILoggingEvent> {
    @Override
    public FilterReply decide(ILoggingEvent event) {
        return ScratchThreads.current() == null ? FilterReply.NEUTRAL : FilterReply.DENY;
    }
}

package pay.tessaly.load.trace;

import java.util.Comparator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.stream.Stream;
import pay.tessaly.load.trace.Span.Name;

/** The spans of one completed checkout that its shopper waited for. Of calls that ran side by side, that is the last to end. */
record CriticalPath(List<Span> spans) {
    /**
     * The time of each {@link Hop}. They add up to the whole wait, less the gateway's own work. It is empty if a span is missing,
     * as after a change of leader.
     */
    Optional<TracedWait> waitOf(long scheduledUs, long seenFinalUs, long gatewayWorkedUs) {
        try {
            return Optional.of(new TracedWait(
                    last(named(Name.CHECKOUT)).node(), scheduledUs, divide(scheduledUs, seenFinalUs, gatewayWorkedUs)));
        } catch (NoSuchElementException missing) {
            return Optional.empty();
        }
    }

    private long[] divide(long scheduledUs, long seenFinalUs, long gatewayWorkedUs) {
        long submitId = last(named(Name.CHECKOUT)).parentId();
        Span submit = last(named(Name.REQUEST).filter(span -> span.id() == submitId));
        Span post = last(named(Name.POST));
        Span saved = childOf(submit, Name.COMMIT);
        Span captured = last(named(Name.COMMIT_POSTING));
        Span posted = childOf(post, Name.COMMIT);
        Span completed = last(named(Name.COMMIT_COMPLETED));
        long capturesUs = last(named(Name.CAPTURE)).endUs() - firstStartUs(Name.CAPTURE);
        long[] points = {
            scheduledUs,
            submit.startUs(),
            childOf(submit, Name.QUEUE).startUs(),
            saved.startUs(),
            saved.endUs(),
            firstStartUs(Name.AUTHORIZATION),
            last(named(Name.AUTHORIZATION)).endUs(),
            last(named(Name.CAPTURE)).endUs(),
            captured.startUs(),
            captured.endUs(),
            post.startUs(),
            childOf(post, Name.QUEUE).startUs(),
            posted.startUs(),
            posted.endUs(),
            post.endUs(),
            completed.startUs(),
            completed.endUs(),
            last(named(Name.REQUEST)).endUs(),
            seenFinalUs
        };
        long[] hops = new long[points.length - 1];
        for (int hop = 0; hop < hops.length; hop++) {
            hops[hop] = points[hop + 1] - points[hop];
        }
        // The gateway tells how long it worked, but not by a clock that could divide the way there from the way back.
        hops[Hop.TO_CAPTURES.ordinal()] -= capturesUs;
        hops[Hop.GATEWAY_AND_BACK.ordinal()] += capturesUs - gatewayWorkedUs;
        return hops;
    }

    private Stream<Span> named(Name name) {
        return spans.stream().filter(span -> span.name() == name);
    }

    private Span childOf(Span parent, Name name) {
        return last(named(name).filter(span -> span.parentId() == parent.id()));
    }

    private long firstStartUs(Name name) {
        return named(name).mapToLong(Span::startUs).min().orElseThrow();
    }

    private static Span last(Stream<Span> spans) {
        return spans.max(Comparator.comparingLong(Span::endUs)).orElseThrow();
    }
}

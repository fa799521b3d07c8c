package pay.tessaly.api;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.spi.LoggingEventBuilder;
import pay.tessaly.engine.metrics.EventLog;
import pay.tessaly.engine.metrics.Meters;
import pay.tessaly.engine.shard.Ids;
import pay.tessaly.engine.trace.Tracer;

/** Counts one reactor's answers, and logs those that an operator may have to explain. */
final class RequestLog {
    private static final Logger ACCESS = LoggerFactory.getLogger(RequestLog.class);

    /** A route, as this reactor counts it. */
    record Counted(Route route, String[] segments, Meters.RouteMeter meter) {}

    private final Meters meters;
    private final boolean logsAll;
    private final Meters.RouteMeter unrouted;

    RequestLog(Meters meters, boolean logsAll) {
        this.meters = meters;
        this.logsAll = logsAll;
        unrouted = meters.route("other", "other");
    }

    Counted count(Route route) {
        return new Counted(route, route.path().split("/", -1), meters.route(route.method(), route.path()));
    }

    void answered(Exchange exchange, @Nullable Counted route, int status, long durationMs) {
        Meters.RouteMeter meter = route == null ? unrouted : route.meter;
        meter.answered(status);
        if (!exchange.asksToWait()) {
            meter.took(durationMs);
        }
        if (route != null && isAdminChange(exchange, route.route.access(), status)) {
            describe(ACCESS.atInfo().addKeyValue("event", "admin_change"), exchange, route)
                    .addKeyValue("subject", subject(exchange, route))
                    .addKeyValue("status", status)
                    .log("an admin key asked for a change");
        }
        if (logsAll) {
            describe(ACCESS.atInfo().addKeyValue("event", "request"), exchange, route)
                    .addKeyValue("status", status)
                    .addKeyValue("duration_ms", durationMs)
                    .log("a request was answered");
        }
    }

    Tracer tracer() {
        return meters.tracer();
    }

    void traced(Exchange exchange, Counted route, Tracer.Open span, int status) {
        tracer().endRequest(span, nameOf(route), checkoutOf(exchange, route), status);
    }

    /** After a 504 the change may have been made. */
    private static boolean isAdminChange(Exchange exchange, Route.Access access, int status) {
        return (access == Route.Access.ADMIN || access == Route.Access.SETUP)
                && !exchange.isRead()
                && (status / 100 == 2 || status == 504);
    }

    /** What the path names, such as a node or a webhook. */
    private static String subject(Exchange exchange, Counted route) {
        return IntStream.range(0, route.segments.length)
                .filter(segment -> route.segments[segment].startsWith("{"))
                .mapToObj(exchange.target()::rawSegment)
                .filter(name -> Ids.isValid(name) && !CardNumbers.occursIn(name))
                .collect(Collectors.joining(" "));
    }

    /** A 4xx about the request's content isn't logged: its detail may name a field that the client made up. */
    void refused(Exchange exchange, @Nullable Counted route, Problem problem) {
        boolean denied = problem.status() == 401 || problem.status() == 403;
        boolean probe = route != null && route.route.access() == Route.Access.OPEN;
        if (probe || !(denied || problem.isRetriable())) {
            return;
        }
        String cause = String.valueOf(problem.getMessage());
        if (!denied) {
            meters.refused(problem.status(), cause);
        }
        LoggingEventBuilder line =
                meters.log().line(denied ? EventLog.Event.REQUEST_DENIED : EventLog.Event.REQUEST_REFUSED);
        if (line != null) {
            describe(line, exchange, route)
                    .addKeyValue("status", problem.status())
                    .log(cause);
        }
    }

    void failed(Exchange exchange, @Nullable Counted route, RuntimeException bug) {
        LoggingEventBuilder line = meters.log().line(EventLog.Event.REQUEST_FAILED);
        if (line != null) {
            describe(line, exchange, route).setCause(bug).log("a request failed");
        }
    }

    /** The route stands in for the URL, in which a confused client might have put a secret. */
    private static LoggingEventBuilder describe(LoggingEventBuilder line, Exchange exchange, @Nullable Counted route) {
        LoggingEventBuilder known =
                EventLog.with(EventLog.with(line, "key", exchange.keyName()), "trace_id", exchange.traceId());
        if (route == null) {
            return known;
        }
        String checkout = checkoutOf(exchange, route);
        return EventLog.with(known, "checkout", checkout.isEmpty() ? null : checkout)
                .addKeyValue("route", nameOf(route));
    }

    private static String nameOf(Counted route) {
        return route.route.method() + ' ' + route.route.path();
    }

    /** Empty unless the path names one that may be shown. */
    private static String checkoutOf(Exchange exchange, Counted route) {
        String checkout = route.route.path().startsWith("/v1/checkouts/{")
                ? exchange.target().rawSegment(3)
                : "";
        return Ids.isValid(checkout) && !CardNumbers.occursIn(checkout) ? checkout : "";
    }
}

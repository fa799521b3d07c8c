package pay.tessaly.cli.adapter;

import java.time.Instant;
import java.util.Iterator;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import pay.tessaly.base.MalformedException;
import pay.tessaly.engine.gateway.DatedRow;
import pay.tessaly.engine.gateway.HttpSettlements;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.engine.gateway.Watermark;
import pay.tessaly.http.Headers;
import tools.jackson.databind.JsonNode;

/** The feed's two kinds of time: each row's {@code created_at}, and the optional watermark. */
record FeedTimesCheck(ProtocolChecks protocol) {
    /** A {@code Date} is cut to the second. */
    private static final long DATE_SLACK_MS = 1000;

    private static final long PATIENCE_MS = 30_000;

    Finding createdAt() {
        capture();
        Instant first = firstDate();
        Adapter.sleepUntil(Adapter.nowMs() + DatedRow.BETWEEN_READS.toMillis());
        Instant again = firstDate();
        Breach.unless(
                DatedRow.lasts(first, again),
                () -> "the created_at of row 1 was %s, and then %s, so no period can be cut by it"
                        .formatted(first, again));
        return Finding.passed("a row keeps its created_at");
    }

    private Instant firstDate() {
        DatedRow row = Adapter.eventually("row 1 of the settlement feed", () -> {
            CompletableFuture<Optional<DatedRow>> answer = new CompletableFuture<>();
            protocol.feed()
                    .readDated(0, 1, rows -> answer.complete(firstOf(rows)), _ -> answer.complete(Optional.empty()));
            return answer.join();
        });
        if (row.createdAt() == null) {
            throw new Breach("the eighth column, created_at, must be an RFC 3339 time, and that of row 1 isn't");
        }
        return row.createdAt();
    }

    private static Optional<DatedRow> firstOf(Iterator<DatedRow> rows) {
        try {
            return rows.hasNext() ? Optional.of(rows.next()) : Optional.empty();
        } catch (Settlements.Unfinished | MalformedException _) {
            return Optional.empty();
        }
    }

    /** A capture's row must be there once the watermark has passed the moment at which it had succeeded. */
    Finding watermark() {
        if (feedHeaders().get(Watermark.HEADER) == null) {
            return Finding.limited("the feed has no Tpay-Watermark, so rows that come late open breaks until they do");
        }
        String capture = capture().path("id").asString();
        long madeMs = Adapter.nowMs();
        if (Adapter.within(PATIENCE_MS, () -> Optional.of(wholeUpToMs()).filter(wholeMs -> wholeMs > madeMs))
                .isEmpty()) {
            return Finding.untested(
                    "the watermark stayed over %d s behind, and so would reconciliation and all that waits for it"
                            .formatted(PATIENCE_MS / 1000));
        }
        boolean[] hasRow = {false};
        protocol.readFeed(0, row -> hasRow[0] |= row.movement().id().equals(capture));
        Breach.unless(
                hasRow[0], () -> "the watermark has passed the capture " + capture + ", but the feed lacks its row");
        return Finding.passed("the feed is whole up to its watermark");
    }

    /** By this machine's steady clock. */
    private long wholeUpToMs() {
        long askedMs = Adapter.nowMs();
        OptionalLong lagMs = Watermark.lagMs(feedHeaders());
        Breach.unless(lagMs.isPresent(), () -> "Tpay-Watermark must be an RFC 3339 time, in each answer of the feed");
        return askedMs - lagMs.getAsLong() - DATE_SLACK_MS;
    }

    private Headers feedHeaders() {
        return protocol.adapter()
                .get(HttpSettlements.request(0, 1, "").target())
                .headers();
    }

    private JsonNode capture() {
        Adapter adapter = protocol.adapter();
        Sandbox sandbox = protocol.sandbox();
        return adapter.expect("succeeded", sandbox.capture(sandbox.hold(adapter), Sandbox.AMOUNT), "a whole capture");
    }
}

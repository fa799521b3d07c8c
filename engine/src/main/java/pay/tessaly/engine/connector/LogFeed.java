package pay.tessaly.engine.connector;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.connector.TransactionLog.Dated;
import pay.tessaly.engine.gateway.Watermark;
import pay.tessaly.http.Headers;
import pay.tessaly.http.HttpDates;
import pay.tessaly.http.Response;

/** Shows the {@link TransactionLog} as the settlement feed of the gateway protocol. */
final class LogFeed {
    private static final String HEADER = "seq,id,type,reference,parent,currency,amount,created_at\n";
    private static final long NEWEST_KEPT_MS = 30_000;

    private final Reactor reactor;
    private final Connector calls;
    private NewestRows newest = new NewestRows();
    private long newestReadMs = Long.MIN_VALUE / 2;

    LogFeed(Reactor reactor, Connector calls) {
        this.reactor = reactor;
        this.calls = calls;
    }

    void read(Errand errand, Connector.Account account, long afterSeq, int limit, Consumer<Response> then) {
        if (!reactor.view().hasPlacement()) {
            readNewest(
                    errand,
                    afterSeq,
                    limit,
                    page -> then.accept(answer(errand, afterSeq, page, errand.nowMs() / 1000)));
        } else if (!LogShard.isInUse(reactor.view().newest())) {
            errand.fail(Errand.Failure.NOT_SENT);
        } else {
            reactor.router()
                    .read(
                            LogShard.in(reactor.view().newest()).id(),
                            new LogMessage.Read(afterSeq, limit),
                            0,
                            answer -> {
                                TransactionLog.Rows read =
                                        answer instanceof Answer.Ok ok ? TransactionLog.Rows.read(ok.body()) : null;
                                if (read == null || !read.account().equals(account.id())) {
                                    errand.fail(Errand.Failure.UNKNOWN);
                                } else {
                                    then.accept(answer(errand, afterSeq, read.rows(), read.wholeUntilS()));
                                }
                            });
        }
    }

    /** Before there is a cluster, {@code init} looks in the feed for an earlier one. That would have made the provider's newest transactions. */
    private void readNewest(Errand errand, long afterSeq, int limit, Consumer<List<Dated>> then) {
        // Only a search's first read starts afresh, since a later one would have too many pages to list before its
        // deadline.
        if (afterSeq == 0 && reactor.loop().nowMs() - newestReadMs >= NEWEST_KEPT_MS) {
            newestReadMs = reactor.loop().nowMs();
            newest = new NewestRows();
        }
        long untilS = errand.nowMs() / 1000 + 2;
        newest.read(afterSeq, limit, (cursor, page) -> calls.transactions(errand, 0, untilS, cursor, page), then);
    }

    /** The provider's clock is known only to the second, so the watermark is a second early. */
    private static Response answer(Errand errand, long afterSeq, List<Dated> rows, long wholeUntilS) {
        var csv = new StringBuilder(HEADER);
        long seq = afterSeq;
        for (Dated dated : rows) {
            Transaction.Row row = dated.row();
            csv.append(++seq);
            for (String cell : List.of(row.id(), row.type(), row.reference(), row.parent(), row.currency())) {
                appendPlain(cell, csv.append(','));
            }
            csv.append(',')
                    .append(row.amount())
                    .append(',')
                    .append(Instant.ofEpochSecond(dated.createdS()))
                    .append('\n');
        }
        String watermark = Instant.ofEpochSecond(wholeUntilS - 1).toString();
        Headers headers = Headers.of("date", HttpDates.format(errand.nowMs()), Watermark.HEADER, watermark);
        return new Response(200, headers, csv.toString().getBytes(UTF_8));
    }

    /** No id or reference of the cluster's has these signs, but anyone with the account's key can edit an object's labels. */
    private static void appendPlain(String cell, StringBuilder csv) {
        for (int i = 0; i < cell.length(); i++) {
            char each = cell.charAt(i);
            csv.append(each < ' ' || each == ',' || each == '"' ? '?' : each);
        }
    }
}

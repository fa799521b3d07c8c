package pay.tessaly.api.finance;

import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import pay.tessaly.api.AllShards;
import pay.tessaly.api.Cursor;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.FundingJson;
import pay.tessaly.api.Requesters;
import pay.tessaly.api.Route;
import pay.tessaly.api.Target;
import pay.tessaly.api.Times;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.money.part.AuditLog;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.saga.Act;
import pay.tessaly.money.statement.Span;

/** One page of who did what, merged from all shards by time. */
public final class AuditFeed {
    public static final Route ROUTE = Route.listing("/v1/audit", AuditFeed.MAX_LIMIT, AuditFeed::read);

    private static final int MAX_LIMIT = 1000;
    private static final int DEFAULT_LIMIT = 100;

    /** Of all shards together. Any one of them may have the whole page. */
    private static final int MAX_LINES_READ = 20_000;

    private record Found(int shard, AuditLog.Line line) {}

    private AuditFeed() {}

    private static void read(Exchange exchange) {

        Target target = exchange.target();
        int limit = target.whole("limit", 1, MAX_LIMIT, DEFAULT_LIMIT);
        Span period = Times.period(target);
        String key = Objects.requireNonNullElse(target.parameter("key"), "");
        String actor = Objects.requireNonNullElse(target.parameter("actor"), "");
        AllShards all = new AllShards(exchange);
        long[] ends = Cursor.ofFeed(exchange, all.list()).positions();
        int share = Math.clamp(MAX_LINES_READ / ends.length, 1, limit);
        exchange.readApart(
                all.list(),
                shard -> all.checked(PartTag.AUDIT.address(
                        new AuditLog.Query(ends[shard], period.from(), period.to(), key, actor, share))),
                answers ->
                        show(exchange, answers.stream().map(AuditLog.Page::read).toList(), ends, limit));
    }

    /** A line waits while some shard has earlier ones that are unread. */
    private static void show(Exchange exchange, List<AuditLog.Page> pages, long[] ends, int limit) {
        long unreadFromMs =
                pages.stream().mapToLong(AuditLog.Page::unreadFromMs).min().orElseThrow();
        List<Found> read = IntStream.range(0, pages.size())
                .boxed()
                .flatMap(shard -> pages.get(shard).lines().stream().map(line -> new Found(shard, line)))
                .sorted(Comparator.comparingLong(each -> each.line.atMs()))
                .toList();
        List<Found> shown = read.stream()
                .takeWhile(each -> each.line.atMs() <= unreadFromMs)
                .limit(limit)
                .toList();
        shown.forEach(each -> ends[each.shard] = each.line.end());
        for (int shard = 0; shard < ends.length; shard++) {
            List<AuditLog.Line> lines = pages.get(shard).lines();
            if (lines.isEmpty() || lines.getLast().end() == ends[shard]) {
                ends[shard] = pages.get(shard).end();
            }
        }
        exchange.json(200, json -> {
            Json.objects(
                    json,
                    "events",
                    shown,
                    each -> view(
                            each.line.act(),
                            each.line.atMs(),
                            json.writeStringProperty("id", "a" + each.shard + '-' + each.line.end())));
            json.writeStringProperty("next", new Cursor(0, ends).text(exchange.placement()))
                    .writeBooleanProperty("more", shown.size() < read.size() || unreadFromMs != Long.MAX_VALUE);
        });
    }

    public static void view(Act act, long atMs, JsonBuffer json) {
        Requesters.write(
                act.requester(),
                json.writeStringProperty("type", act.type()).writeStringProperty("timestamp", Json.time(atMs)));
        Json.optional(json, "subject", act.id());
        Json.optional(json, "checkout", act.checkout());
        FundingJson.party(act.seller(), json);
        Json.optional(json, "currency", act.currency());
        if (act.amount() != 0) {
            json.writeNumberProperty("amount", act.amount());
        }
        if (!act.request().isEmpty()) {
            json.writeName("request").writeRawValue(act.request().getBytes(StandardCharsets.UTF_8));
        }
    }
}

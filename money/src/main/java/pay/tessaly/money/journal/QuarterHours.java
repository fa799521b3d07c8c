package pay.tessaly.money.journal;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.PageScan;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.TimeSeries;

/**
 * A shard's {@link Standing}s before the first entry of each quarter hour, since every time zone's days start on one. A period's
 * figures are the difference of two. Entries from before V0_5 aren't counted, and are read when a period has any.
 */
public final class QuarterHours implements Encodable {
    public static final long MS = 900_000;

    static final String KEY_PREFIX = "!quarter:";

    /** For one answer, which is read on the shard's reactor in one go. */
    private static final int MAX_RECORDS = 10_000;

    private static final int MAX_SKIPPED = 100;

    private final ShardHistory history;
    private final Journal journal;
    private final TimeSeries starts;

    /** Their totals stay empty, since the journal has those. */
    private final Map<String, Standing> counted = new TreeMap<>();

    private long lastUncountedMs;

    // Those of the last entry, which most share.
    private String lastCurrency = "";
    private int lastGateway;
    private @Nullable Turnover lastTurnover;

    QuarterHours(ShardHistory history, Journal journal) {
        this.history = history;
        this.journal = journal;
        starts = new TimeSeries(history, Stored.QUARTER_HOUR, KEY_PREFIX);
    }

    /** Before the journal has the entry. */
    void count(Entry entry, long postedAtMs) {
        if (starts.size() == 0 || postedAtMs / MS > starts.lastMs() / MS) {
            lastUncountedMs = lastUncountedMs();
            List<Long> positions = new ArrayList<>();
            now().forEach((currency, standing) -> positions.add(
                    history.append(Stored.STANDING, ShardHistory.NO_KEY, out -> standing.write(out.text(currency)))));
            starts.append(postedAtMs, out -> out.list(positions, (position, to) -> to.number(position)));
        }
        int gateway = entry.origin().gateway().number();
        if (lastTurnover == null || gateway != lastGateway || !entry.currency().equals(lastCurrency)) {
            lastCurrency = entry.currency();
            lastGateway = gateway;
            lastTurnover = Standing.in(counted, lastCurrency).at(gateway);
        }
        lastTurnover.count(entry);
    }

    /** Whether the journal has no entry from before V0_5. */
    public boolean countsAll() {
        return lastUncountedMs() == 0;
    }

    private long lastUncountedMs() {
        return starts.size() == 0 ? journal.lastPostedAtMs() : lastUncountedMs;
    }

    private Map<String, Standing> now() {
        return standings(journal.shardTotals(), counted);
    }

    static Map<String, Standing> standings(Map<String, Totals> totals, Map<String, Standing> counted) {
        Map<String, Standing> all = withTotals(totals);
        counted.forEach(
                (currency, standing) -> Standing.in(all, currency).turnover().putAll(standing.turnover()));
        return all;
    }

    private static Map<String, Standing> withTotals(Map<String, Totals> totals) {
        Map<String, Standing> all = new TreeMap<>();
        totals.forEach((currency, sums) -> Standing.in(all, currency).totals().add(sums));
        return all;
    }

    /** A copy, for a quarter hour's start that is after every uncounted entry. */
    private Map<String, Standing> at(long timeMs) {
        return before(starts.firstFrom(timeMs));
    }

    private Map<String, Standing> before(long number) {
        Map<String, Standing> all = new TreeMap<>();
        if (number == starts.size()) {
            Encodable latest = out -> Standing.writeAll(now(), out);
            Standing.addAll(new Decoder(latest.toBytes()), all);
        } else {
            starts.get(number)
                    .record()
                    .value()
                    .list(Decoder::number)
                    .forEach(position -> Standing.addOne(history.read(position).value(), all));
        }
        return all;
    }

    /**
     * Gives standings at the period's start, then at its end, and then the position to ask from next, or 0 after the last answer.
     * The answers are to be added up.
     *
     * @param position 0 at first
     */
    public Encodable between(long fromMs, long toMs, long position) {
        boolean isEndCounted = toMs > lastUncountedMs();
        if (fromMs > lastUncountedMs() || lastUncountedMs() == 0) {
            return answer(at(fromMs), at(toMs), 0);
        }
        Map<String, Totals> dayBefore = position == 0 ? journal.shardTotalsAtEndOf(Days.of(fromMs) - 1) : Map.of();
        Map<String, Standing> opening = withTotals(dayBefore);
        Map<String, Standing> closing = position == 0 && isEndCounted ? at(toMs) : withTotals(dayBefore);
        var entries = new EntryScan(history);
        long[] next = {0};
        int[] left = {MAX_RECORDS};
        var scan = new PageScan(item -> {
            if (left[0]-- == 0) {
                next[0] = item.position();
                return false;
            }
            if (!EntryRecord.isEntry(item)) {
                return item.kind() != Stored.QUARTER_HOUR;
            }
            PostedEntry posted = entries.read(item);
            if (posted.postedAtMs() >= toMs) {
                return false;
            }
            Entry entry = posted.entry();
            if (posted.postedAtMs() < fromMs) {
                Standing.in(opening, entry.currency()).totals().post(entry);
            } else {
                Standing.in(closing, entry.currency()).count(entry);
            }
            if (!isEndCounted) {
                Standing.in(closing, entry.currency()).totals().post(entry);
            }
            return true;
        });
        scan.run(history, position == 0 ? journal.startOfDay(Days.of(fromMs)) : position);
        return answer(opening, closing, scan.missedAtOr(next[0]));
    }

    /**
     * Gives what is to be added to the answers of {@link #between}, in their form, so that the entries whose gateways only a hash
     * tells count at those. It reads the quarter hours that have any.
     *
     * @param gateways how many the hash chooses among
     */
    public Encodable sortBetween(long fromMs, long toMs, long position, int gateways) {
        Map<String, Standing> opening = new TreeMap<>();
        Map<String, Standing> closing = new TreeMap<>();
        var entries = new EntryScan(history);
        long[] next = {0};
        int[] left = {MAX_RECORDS};
        var scan = new PageScan(item -> {
            if (left[0]-- == 0) {
                next[0] = item.position();
                return false;
            }
            if (item.kind() == Stored.QUARTER_HOUR) {
                long wanted = firstUnsorted(TimeSeries.Point.of(item).number(), toMs);
                next[0] = wanted == item.position() ? 0 : wanted;
                return wanted == item.position();
            }
            PostedEntry posted = EntryRecord.isEntry(item) ? entries.read(item) : null;
            if (posted != null && posted.postedAtMs() >= fromMs && posted.postedAtMs() < toMs) {
                Entry entry = posted.entry();
                GatewayFunds.placeOf(entry, gateways).ifPresent(place -> {
                    Standing.in(opening, entry.currency()).count(entry);
                    Standing.in(closing, entry.currency()).at(place + 1).count(entry);
                });
            }
            return posted == null || posted.postedAtMs() < toMs;
        });
        scan.run(history, position == 0 ? journal.positionBefore(fromMs) : position);
        return answer(opening, closing, scan.missedAtOr(next[0]));
    }

    /** The position of the first quarter hour from this one on that may have such entries, or 0 if the period has none. */
    private long firstUnsorted(long from, long toMs) {
        long end = starts.firstFrom(toMs);
        for (long number = from; number < end; number++) {
            Map<String, Standing> opening = before(number);
            if (number == from + MAX_SKIPPED
                    || before(number + 1).entrySet().stream()
                            .anyMatch(each -> !each.getValue()
                                    .at(0)
                                    .hasMovedLike(
                                            Standing.in(opening, each.getKey()).at(0)))) {
                return starts.get(number).record().position();
            }
        }
        return 0;
    }

    private static Encodable answer(Map<String, Standing> opening, Map<String, Standing> closing, long next) {
        return out -> {
            Standing.writeAll(opening, out);
            Standing.writeAll(closing, out);
            out.number(next);
        };
    }

    @Override
    public void write(Encoder out) {
        starts.write(out.number(lastUncountedMs));
        Standing.writeAll(counted, out);
    }

    public void load(Decoder in) {
        lastUncountedMs = in.number();
        starts.load(in);
        Standing.addAll(in, counted);
    }
}

package pay.tessaly.money.journal;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;

/** Recomputes the {@link QuarterHours} from the entries, so that every period's summary is checked. */
final class QuarterHourCheck {
    private final Map<String, Totals> totals;
    private final Consumer<String> fault;
    private final Map<String, Standing> counted = new TreeMap<>();
    private final List<Long> positions = new ArrayList<>();
    private Encoder saved = new Encoder();
    private long quarters;
    private long startedMs;
    private long lastUncountedMs;

    /** @param totals the caller keeps these up to date with the entries */
    QuarterHourCheck(Map<String, Totals> totals, Consumer<String> fault) {
        this.totals = totals;
        this.fault = fault;
    }

    void addStanding(ShardHistory.Item item) {
        positions.add(item.position());
        item.value().copyRest(saved);
    }

    void addStart(ShardHistory.Item item) {
        Encoder expected = new Encoder();
        QuarterHours.standings(totals, counted)
                .forEach((currency, standing) -> standing.write(expected.text(currency)));
        long earlierMs = startedMs;
        long number = item.value().number();
        startedMs = item.value().number();
        if (number != quarters++
                || !item.key().equals(QuarterHours.KEY_PREFIX + number)
                || startedMs / QuarterHours.MS <= earlierMs / QuarterHours.MS
                || !item.value().list(Decoder::number).equals(positions)
                || !Arrays.equals(saved.toBytes(), expected.toBytes())) {
            fault.accept("the record at byte " + item.position()
                    + " has a quarter hour's sums that don't match the entries before it");
        }
        positions.clear();
        saved = new Encoder();
    }

    void addEntry(PostedEntry posted) {
        if (quarters == 0) {
            lastUncountedMs = posted.postedAtMs();
            return;
        }
        if (posted.postedAtMs() / QuarterHours.MS != startedMs / QuarterHours.MS) {
            fault.accept("an entry is counted in another quarter hour than its own");
        }
        Standing.in(counted, posted.entry().currency()).count(posted.entry());
    }

    /** @param ledger the rest of a ledger's binary form, which ends with these sums */
    void compare(Decoder ledger) {
        Encoder out = new Encoder()
                .number(quarters == 0 ? 0 : lastUncountedMs)
                .number(quarters)
                .number(startedMs);
        Standing.writeAll(counted, out);
        byte[] expected = out.toBytes();
        byte[] rest = ledger.rest();
        if (!Arrays.equals(
                rest, Math.max(0, rest.length - expected.length), rest.length, expected, 0, expected.length)) {
            fault.accept("the sums for the summary don't match the entries");
        }
    }
}

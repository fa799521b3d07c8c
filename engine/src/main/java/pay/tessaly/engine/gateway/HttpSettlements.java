package pay.tessaly.engine.gateway;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.StringArrayHandler;
import java.io.ByteArrayInputStream;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.base.MalformedException;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.money.reconcile.Movement;

/** The settlement feed of the gateway protocol that the simulator speaks. */
public record HttpSettlements(HttpGateway.Endpoint endpoint, String key) implements Settlements {
    private static final long TIMEOUT_MS = 30_000;
    private static final List<String> COLUMNS =
            List.of("seq", "id", "type", "reference", "parent", "currency", "amount");
    private static final int MAX_REFERENCE_CHARS = 200;

    @Override
    public void read(long afterSeq, int limit, Consumer<Iterator<Row>> then, Consumer<String> failed) {
        Request request = Request.get(
                "/v1/settlements?after=" + afterSeq + "&limit=" + limit, Headers.of("authorization", "Bearer " + key));
        endpoint.send(request, TIMEOUT_MS, response -> {
            if (response.status() == 200) {
                then.accept(new Rows(response.body(), afterSeq));
            } else {
                failed.accept(response.status() == 0 ? "no answer" : "status " + response.status());
            }
        });
    }

    @Override
    public String toString() {
        return "HttpSettlements[" + endpoint + ", and a key]";
    }

    /** A page that is cut short or shifted is refused whole, since it would pass for proof of a break. */
    private static final class Rows implements Iterator<Row> {
        private final Iterator<String[]> records;
        private long seq;
        private boolean started;

        Rows(byte[] csv, long afterSeq) {
            records = CsvReader.builder()
                    .detectBomHeader(true)
                    .build(StringArrayHandler.of(), new ByteArrayInputStream(csv))
                    .iterator();
            seq = afterSeq;
        }

        @Override
        public boolean hasNext() {
            try {
                if (!started) {
                    started = true;
                    List<String> header = records.hasNext() ? List.of(records.next()) : List.of();
                    if (header.size() < COLUMNS.size()
                            || !header.subList(0, COLUMNS.size()).equals(COLUMNS)) {
                        throw new MalformedException("the header doesn't start with " + String.join(",", COLUMNS));
                    }
                }
                return records.hasNext();
            } catch (CsvParseException _) {
                throw new MalformedException("row " + (seq + 1) + " isn't CSV with the header's columns");
            }
        }

        @Override
        public Row next() {
            String[] fields = records.next();
            seq++;
            if (FeedRows.wholeNumber(fields[0]) != seq) {
                throw new MalformedException("row " + seq + ": its seq is out of order");
            }
            Movement movement = FeedRows.movement(fields[1], fields[2], fields[5], fields[6], fields[4]);
            return new Row(seq, movement, fields[3].substring(0, Math.min(fields[3].length(), MAX_REFERENCE_CHARS)));
        }
    }
}

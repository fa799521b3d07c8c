package pay.tessaly.backoffice.reconcile;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * One shard's rows from a stretch of a gateway's feed.
 *
 * @param feed names the feed by its first operation. It is empty while the feed is
 * @param rows may start before the position that was asked for
 * @param endAgeMs if the stretch reaches the feed's end, how long ago that was known to be the end; otherwise {@link #NOT_AT_END}
 * @param problem why the feed can't be read just now, or empty
 */
record FeedSlice(String feed, long lastSeq, byte[] rows, long endAgeMs, String problem) implements Encodable {
    static final long NOT_AT_END = -1;

    @Override
    public void write(Encoder out) {
        out.text(feed).number(lastSeq).bytes(rows).number(endAgeMs + 1).text(problem);
    }

    static FeedSlice read(Decoder in) {
        return new FeedSlice(in.text(), in.number(), in.bytes(), in.number() - 1, in.text());
    }
}

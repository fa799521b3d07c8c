package pay.tessaly.server.api;

import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.money.saga.Verdict;

/** A place in each of several shards' histories, and the shard whose turn it is. Clients see it as opaque text. */
public record Cursor(int turn, long[] positions) {
    public static Cursor parse(@Nullable String text, int shards) {
        if (text == null || text.isEmpty()) {
            return new Cursor(0, new long[shards]);
        }
        try {
            Decoder in = new Decoder(Base64.getUrlDecoder().decode(text)).checked();
            Cursor cursor = in == null
                    ? null
                    : new Cursor(
                            in.count(),
                            in.list(Decoder::number).stream()
                                    .mapToLong(Long::longValue)
                                    .toArray());
            if (cursor != null && cursor.positions.length == shards && cursor.turn < shards) {
                return cursor;
            }
        } catch (IllegalArgumentException | MalformedException _) {
            // Answered below.
        }
        throw Problem.of(Verdict.BAD_CURSOR);
    }

    public String text() {
        Encoder out = new Encoder().number(turn).number(positions.length);
        Arrays.stream(positions).forEach(out::number);
        return Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(new Encoder().checked(out).toBytes());
    }
}

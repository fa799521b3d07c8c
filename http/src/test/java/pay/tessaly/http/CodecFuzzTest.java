package pay.tessaly.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2Exception;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Holds the HTTP/2 codec to Netty's, on random and damaged input. */
class CodecFuzzTest {
    private static final int SEEDS = 10_000;

    @Test
    void readsWhatNettyReadsAndRefusesWhatItRefuses() throws Http2Exception {
        Set<String> reached = new TreeSet<>();
        for (int seed = 0; seed < SEEDS; seed++) {
            var random = new Random(seed);
            byte[] sent = new RandomFrames(random).connection();
            List<String> expected = FrameEvents.byNetty(sent);
            assertThat(FrameEvents.byFrameReader(sent, random))
                    .as("seed %d", seed)
                    .isEqualTo(expected);
            expected.forEach(event -> reached.add(event.substring(0, event.indexOf(' '))));
        }
        assertThat(reached)
                .containsExactly(
                        "data",
                        "go-away",
                        "headers",
                        "lost",
                        "malformed",
                        "ping",
                        "pong",
                        "reset",
                        "settings",
                        "window");
    }

    @Test
    void nettyReadsWhatTheEncoderWrites() throws Http2Exception {
        List<String> names = List.of("date", "authorization", "content-type", "content-length", "idempotency-key");
        for (int seed = 0; seed < SEEDS / 50; seed++) {
            var random = new Random(seed);
            var encoder = new HpackEncoder(seed % 2 == 0);
            var decoder = new DefaultHttp2HeadersDecoder(false, false, 1 << 20);
            List<String> values = random.ints(8, 0, seed % 10 < 2 ? 6000 : 300)
                    .mapToObj(length -> new String(RandomFrames.bytes(random, length), ISO_8859_1))
                    .toList();
            for (int block = 0; block < 60; block++) {
                while (random.nextInt(20) == 0) {
                    encoder.resizeTable(random.nextInt(5) * 1024);
                }
                List<String> written = new ArrayList<>();
                for (int left = random.nextInt(8); left > 0; left--) {
                    String name = names.get(random.nextInt(names.size()));
                    String value = values.get(random.nextInt(1 + random.nextInt(values.size())));
                    encoder.accept(name, value);
                    written.add(name + '=' + value);
                }
                List<String> read = new ArrayList<>();
                decoder.decodeHeaders(1, Unpooled.wrappedBuffer(encoder.block(), 0, encoder.length()))
                        .forEach(field -> read.add(field.getKey() + "=" + field.getValue()));
                encoder.startNextBlock();
                assertThat(read).as("seed %d", seed).isEqualTo(written);
            }
        }
    }

    @Test
    void aRepeatedFieldTakesOneByte() {
        var encoder = new HpackEncoder(false);
        encoder.accept("authorization", "Bearer 0123456789");
        encoder.startNextBlock();
        encoder.accept("authorization", "Bearer 0123456789");
        assertThat(encoder.length()).isEqualTo(1);
    }
}

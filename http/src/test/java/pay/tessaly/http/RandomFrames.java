package pay.tessaly.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** What a peer might send: mostly good frames, with Netty's HPACK, and now and then something wrong. */
final class RandomFrames {
    private static final List<String> ODD_NAMES = List.of(
            ":method",
            ":status",
            ":protocol",
            ":authority",
            ":other",
            "",
            "te",
            "upgrade",
            "connection",
            "keep-alive",
            "proxy-connection",
            "transfer-encoding",
            "Upper",
            "a b",
            "a:b",
            "é");
    private static final List<String> VALUES = List.of("200", "PUT", "/v1/checkouts/a-1?wait=5", "trailers", "a b\t ");

    private final Random random;
    private final ByteBuf out = Unpooled.buffer();
    private final DefaultHttp2HeadersEncoder hpack;

    RandomFrames(Random random) {
        this.random = random;
        hpack = new DefaultHttp2HeadersEncoder((_, _) -> oneIn(4), true, 16, random.nextInt(3) * 10);
    }

    static byte[] bytes(Random random, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    byte[] connection() throws Http2Exception {
        for (int left = random.nextInt(1, 30); left > 0; left--) {
            int stream = random.nextInt(1, 100);
            switch (random.nextInt(16)) {
                case 0 -> frame(Http2FrameTypes.PING, random.nextInt(2), 0, bytes(random, 8));
                case 1 -> frame(Http2FrameTypes.RST_STREAM, 0, stream, bytes(random, 4));
                case 2 -> frame(Http2FrameTypes.GO_AWAY, 0, 0, bytes(random, random.nextInt(8, 12)));
                case 3 ->
                    frame(Http2FrameTypes.WINDOW_UPDATE, 0, stream % 3, oneIn(5) ? new byte[4] : bytes(random, 4));
                case 4 -> frame(Http2FrameTypes.PRIORITY, 0, stream, bytes(random, 5));
                case 5 -> settings();
                case 6 -> frame(random.nextInt(10, 256), random.nextInt(256), stream % 3, bytes(random, stream));
                case 7, 8, 9 ->
                    padded(Http2FrameTypes.DATA, 0, stream, bytes(random, oneIn(30) ? 16_300 + stream : stream - 1));
                default -> headers(stream);
            }
        }
        return oneIn(5) ? damaged(ByteBufUtil.getBytes(out)) : ByteBufUtil.getBytes(out);
    }

    private void settings() {
        ByteBuf payload = Unpooled.buffer();
        for (int left = random.nextInt(3); left > 0; left--) {
            payload.writeShort(random.nextInt(10)).writeInt(random.nextInt() >>> random.nextInt(32));
        }
        frame(Http2FrameTypes.SETTINGS, oneIn(8) ? Http2Flags.ACK : 0, 0, ByteBufUtil.getBytes(payload));
    }

    private void headers(int stream) throws Http2Exception {
        if (oneIn(20)) {
            hpack.maxHeaderTableSize(random.nextInt(4200));
        }
        ByteBuf encoded = Unpooled.buffer();
        hpack.encodeHeaders(stream, ReadOnlyHttp2Headers.trailers(false, fields()), encoded);
        if (oneIn(5)) {
            encoded.writeByte(0x80 + random.nextInt(64));
        }
        byte[] block = oneIn(15) ? damaged(ByteBufUtil.getBytes(encoded)) : ByteBufUtil.getBytes(encoded);
        int frames = Math.max(block.length / 16_000 + 1, oneIn(10) ? random.nextInt(22) : 1);
        for (int i = 0; i < frames; i++) {
            byte[] piece = Arrays.copyOfRange(block, block.length * i / frames, block.length * (i + 1) / frames);
            int flags = i == frames - 1 ? Http2Flags.END_HEADERS : 0;
            if (i == 0) {
                padded(Http2FrameTypes.HEADERS, flags | (oneIn(5) ? Http2Flags.PRIORITY : 0), stream, piece);
            } else {
                frame(Http2FrameTypes.CONTINUATION, flags, stream, piece);
            }
        }
    }

    private AsciiString[] fields() {
        List<String> names = new ArrayList<>(oneIn(2) ? List.of(":status") : List.of(":method", ":scheme", ":path"));
        for (int left = random.nextInt(6); left > 0; left--) {
            names.add(
                    oneIn(2)
                            ? "x-" + random.nextInt(5)
                            : HeaderField.STATIC_TABLE
                                    .get(random.nextInt(14, 56))
                                    .name()
                                    .text());
        }
        if (oneIn(6)) {
            names.add(random.nextInt(names.size() + 1), ODD_NAMES.get(random.nextInt(ODD_NAMES.size())));
        }
        List<AsciiString> fields = new ArrayList<>();
        names.forEach(name -> fields.addAll(List.of(new AsciiString(name), value())));
        return fields.toArray(AsciiString[]::new);
    }

    private AsciiString value() {
        if (oneIn(15)) {
            return new AsciiString(bytes(random, random.nextInt(5)));
        }
        int repeats = oneIn(2000) ? random.nextInt(40_000) : oneIn(10) ? random.nextInt(200) : 1;
        return new AsciiString(VALUES.get(random.nextInt(VALUES.size())).repeat(repeats));
    }

    private void padded(int type, int flags, int stream, byte[] content) {
        int padding = oneIn(5) ? random.nextInt(256) : -1;
        ByteBuf payload = Unpooled.buffer();
        if (padding >= 0) {
            payload.writeByte(oneIn(20) ? padding + content.length + random.nextInt(2) : padding);
        }
        payload.writeBytes(bytes(random, (flags & Http2Flags.PRIORITY) == 0 ? 0 : 5));
        payload.writeBytes(content).writeZero(Math.max(0, padding));
        int more = (padding < 0 ? 0 : Http2Flags.PADDED) | (oneIn(2) ? Http2Flags.END_STREAM : 0);
        frame(type, flags | more, stream, ByteBufUtil.getBytes(payload));
    }

    private void frame(int type, int flags, int stream, byte[] payload) {
        byte[] sent = oneIn(150) ? Arrays.copyOf(payload, random.nextInt(10)) : payload;
        out.writeMedium(sent.length)
                .writeByte(oneIn(200) ? random.nextInt(10) : type)
                .writeByte(oneIn(200) ? random.nextInt(256) : flags)
                .writeInt((oneIn(200) ? random.nextInt(2) : stream) | (oneIn(20) ? Integer.MIN_VALUE : 0))
                .writeBytes(sent);
    }

    private byte[] damaged(byte[] bytes) {
        if (oneIn(4)) {
            return Arrays.copyOf(bytes, random.nextInt(bytes.length));
        }
        bytes[random.nextInt(bytes.length)] ^= (byte) (oneIn(2) ? 1 << random.nextInt(8) : random.nextInt());
        return bytes;
    }

    private boolean oneIn(int times) {
        return random.nextInt(times) == 0;
    }
}

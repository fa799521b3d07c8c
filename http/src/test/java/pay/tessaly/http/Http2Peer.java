package pay.tessaly.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;

/** One end of an HTTP/2 connection whose frames a test writes and reads one by one. */
final class Http2Peer implements AutoCloseable {
    record Frame(byte type, int stream, byte[] payload) {
        int firstInt() {
            return ByteBuffer.wrap(payload).getInt();
        }
    }

    private final Socket socket;
    private final DataInputStream in;
    private final DefaultHttp2HeadersDecoder decoder = new DefaultHttp2HeadersDecoder();

    private Http2Peer(Socket socket, byte[] settings) throws IOException {
        this.socket = socket;
        in = new DataInputStream(socket.getInputStream());
        send(Http2FrameTypes.SETTINGS, 0, 0, settings);
    }

    static Http2Peer clientOf(Fixture fixture, byte... settings) throws IOException {
        return new Http2Peer(fixture.socket(new String(FrameWriter.CLIENT_PREFACE, ISO_8859_1)), settings);
    }

    static Http2Peer serverOn(Socket accepted, byte... settings) throws IOException {
        accepted.getInputStream().skipNBytes(FrameWriter.CLIENT_PREFACE.length);
        return new Http2Peer(accepted, settings);
    }

    void send(byte type, int flags, int stream, byte[] payload) throws IOException {
        var frame = ByteBuffer.allocate(9 + payload.length);
        frame.putInt(payload.length << 8 | type)
                .put((byte) flags)
                .putInt(stream)
                .put(payload);
        socket.getOutputStream().write(frame.array());
    }

    /** Writes each name and value as a short literal, whatever it is. */
    void headers(int stream, boolean ends, String... namesAndValues) throws IOException {
        var block = new ByteArrayOutputStream();
        for (int i = 0; i < namesAndValues.length; i++) {
            if (i % 2 == 0) {
                block.write(0);
            }
            block.write(namesAndValues[i].length());
            block.write(namesAndValues[i].getBytes(ISO_8859_1));
        }
        send(
                Http2FrameTypes.HEADERS,
                Http2Flags.END_HEADERS | (ends ? Http2Flags.END_STREAM : 0),
                stream,
                block.toByteArray());
    }

    void get(int stream, String path) throws IOException {
        headers(stream, true, ":method", "GET", ":scheme", "http", ":path", path);
    }

    void lastData(int stream, String text) throws IOException {
        send(Http2FrameTypes.DATA, Http2Flags.END_STREAM, stream, text.getBytes(ISO_8859_1));
    }

    /** Skips the frames of other types. */
    Frame next(byte type) throws IOException {
        while (true) {
            int head = in.readInt();
            in.readByte();
            var frame = new Frame((byte) head, in.readInt(), in.readNBytes(head >>> 8));
            if (frame.type() == type) {
                return frame;
            }
        }
    }

    Http2Headers nextHeaders() throws IOException, Http2Exception {
        Frame frame = next(Http2FrameTypes.HEADERS);
        return decoder.decodeHeaders(frame.stream(), Unpooled.wrappedBuffer(frame.payload()));
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}

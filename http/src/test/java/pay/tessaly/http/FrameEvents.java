package pay.tessaly.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;

/** What either reader makes of a connection's bytes, in the same words. */
final class FrameEvents extends Http2FrameAdapter implements FrameReader.Listener {
    private final List<String> events = new ArrayList<>();

    private FrameEvents() {}

    /** The bytes arrive in random pieces. */
    static List<String> byFrameReader(byte[] sent, Random random) {
        var listener = new FrameEvents();
        var reader = new FrameReader(listener);
        ByteBuf input = Unpooled.wrappedBuffer(sent).writerIndex(0);
        try {
            while (input.writerIndex() < sent.length) {
                int piece = 1 + random.nextInt(1 << random.nextInt(17));
                reader.read(input.writerIndex(Math.min(sent.length, input.writerIndex() + piece)));
            }
        } catch (Http2Exception _) {
            listener.note("lost");
        }
        return listener.events;
    }

    /** It is given one frame at a time. Push, and a frame that is too short for its flags, end the connection here. */
    static List<String> byNetty(byte[] sent) {
        var listener = new FrameEvents();
        var context = new EmbeddedChannel(new ChannelInboundHandlerAdapter())
                .pipeline()
                .firstContext();
        ByteBuf input = Unpooled.wrappedBuffer(sent);
        var decoder = new DefaultHttp2HeadersDecoder(true, HpackDecoder.HEADER_BYTES_MAX);
        try (var reader = new DefaultHttp2FrameReader(decoder)) {
            while (input.readableBytes() >= 9) {
                int length = 9 + input.getUnsignedMedium(input.readerIndex());
                ByteBuf frame = input.readSlice(Math.min(length, input.readableBytes()));
                if (frame.getByte(3) == Http2FrameTypes.PUSH_PROMISE && frame.readableBytes() == length) {
                    throw new Http2Exception(Http2Error.PROTOCOL_ERROR);
                }
                try {
                    reader.readFrame(context, frame, listener);
                } catch (Http2Exception.StreamException e) {
                    if (e.error() == Http2Error.FRAME_SIZE_ERROR && frame.getByte(3) != Http2FrameTypes.PRIORITY) {
                        throw e;
                    }
                    listener.onStreamError(e.streamId(), e.error());
                }
            }
        } catch (Http2Exception _) {
            listener.note("lost");
        }
        return listener.events;
    }

    private void note(String kind, Object... details) {
        events.add(kind + ' ' + Arrays.toString(details));
    }

    @Override
    public void onHeaders(int streamId, Http2Head head, boolean endStream) {
        List<String> fields = new ArrayList<>();
        head.forEach((name, value) -> fields.add(name + '=' + value));
        note("headers", streamId, endStream, head.method, head.scheme, head.path, head.size, fields);
    }

    @Override
    public void onHeadersRead(ChannelHandlerContext context, int id, Http2Headers head, int padding, boolean ends) {
        List<String> fields = new ArrayList<>();
        head.forEach(field -> fields.add(field.getKey() + "=" + field.getValue()));
        fields.removeIf(field -> field.startsWith(":"));
        note(
                "headers",
                id,
                ends,
                Objects.toString(head.method(), ""),
                Objects.toString(head.scheme(), ""),
                Objects.toString(head.path(), ""),
                HeaderSize.of(head),
                fields);
    }

    @Override
    public void onHeadersRead(
            ChannelHandlerContext context,
            int id,
            Http2Headers head,
            int dependency,
            short weight,
            boolean exclusive,
            int padding,
            boolean ends) {
        onHeadersRead(context, id, head, padding, ends);
    }

    @Override
    public void onData(int streamId, byte[] bytes, int from, int to, int frameBytes, boolean endStream) {
        note("data", streamId, Arrays.hashCode(Arrays.copyOfRange(bytes, from, to)), frameBytes, endStream);
    }

    @Override
    public int onDataRead(ChannelHandlerContext context, int id, ByteBuf data, int padding, boolean ends) {
        onData(id, ByteBufUtil.getBytes(data), 0, data.readableBytes(), data.readableBytes() + padding, ends);
        return 0;
    }

    @Override
    public void onStreamError(int streamId, Http2Error error) {
        note("malformed", streamId, error);
    }

    @Override
    public void onReset(int streamId, long errorCode) {
        note("reset", streamId, errorCode);
    }

    @Override
    public void onRstStreamRead(ChannelHandlerContext context, int id, long errorCode) {
        onReset(id, errorCode);
    }

    @Override
    public void onSettings(Http2Settings settings) {
        note("settings", settings);
    }

    @Override
    public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings) {
        onSettings(settings);
    }

    @Override
    public void onWindowUpdate(int streamId, int bytes) {
        note("window", streamId, bytes);
    }

    @Override
    public void onWindowUpdateRead(ChannelHandlerContext context, int id, int bytes) {
        onWindowUpdate(id, bytes);
    }

    @Override
    public void onPing(long payload) {
        note("ping", payload);
    }

    @Override
    public void onPingRead(ChannelHandlerContext context, long payload) {
        onPing(payload);
    }

    @Override
    public void onPingAcknowledged() {
        note("pong");
    }

    @Override
    public void onPingAckRead(ChannelHandlerContext context, long payload) {
        onPingAcknowledged();
    }

    @Override
    public void onGoAway(int lastStreamId) {
        note("go-away", lastStreamId);
    }

    @Override
    public void onGoAwayRead(ChannelHandlerContext context, int lastStreamId, long errorCode, ByteBuf debugData) {
        onGoAway(lastStreamId);
    }
}

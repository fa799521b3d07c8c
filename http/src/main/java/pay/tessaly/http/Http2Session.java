package pay.tessaly.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * What both ends of an HTTP/2 connection do alike: settings, pings and flow control. Netty parses and checks the
 * frames. Messages are whole, so a stream needs no state machine, and resets are cheap enough to need no rate limit.
 */
abstract class Http2Session<S extends Http2Stream> extends Http2FrameAdapter {
    static final int STREAMS_MAX = 1000;

    /** Larger than any body. Memory is bounded by counting the bytes held, not by flow control. */
    private static final int RECEIVE_WINDOW_BYTES = 1 << 30;
    /** Above the server's limit, so that a request somewhat over it gets an answer and not a closed connection. */
    private static final int DECODED_HEADER_BYTES_MAX = 4 * ServerLimits.HEADER_BYTES_MAX;

    final Channel channel;
    final FrameWriter writer;
    final HeaderBlock headerBlock;
    final IntObjectMap<S> streams = new IntObjectHashMap<>();
    /** Streams whose bodies wait for a window or for the socket, oldest first. */
    final Set<S> blocked = new LinkedHashSet<>();

    int lastPeerStreamId;

    private long sendWindow = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    private long peerInitialWindow = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    private int receivedBytes;
    private boolean mayUnblock;

    Http2Session(Channel channel, boolean usesHuffman) {
        headerBlock = new HeaderBlock(usesHuffman);
        this.channel = channel;
        this.writer = new FrameWriter(channel);
    }

    abstract void onHeaders(int streamId, Http2Headers headers, boolean endStream) throws Http2Exception;

    abstract void onData(S stream, ByteBuf data, boolean endStream);

    /** The stream has been reset for breaking the protocol. The connection goes on. */
    abstract void onMalformed(int streamId);

    /** The last byte of the stream's outgoing body has been written. */
    abstract void onBodySent(S stream);

    /** Bytes came in, or the socket's writability changed. */
    abstract void onActivity();

    /** The other end will send no more, but may still read. */
    void onInputClosed() {}

    final void start(Http2Settings settings) {
        writer.settings(settings.initialWindowSize(RECEIVE_WINDOW_BYTES));
        writer.growConnectionWindow(RECEIVE_WINDOW_BYTES);
        channel.pipeline().addLast(new Reader());
    }

    /** Sends the gathered {@link #headerBlock} and then the body. */
    final void send(S stream, byte[] body) {
        stream.outgoing = body;
        writer.headers(stream.id, headerBlock, body.length == 0);
        if (writeBody(stream)) {
            onBodySent(stream);
        } else {
            blocked.add(stream);
        }
    }

    final void remove(S stream) {
        streams.remove(stream.id);
        if (stream.unsentBytes() > 0) {
            blocked.remove(stream);
        }
    }

    private boolean writeBody(S stream) {
        while (stream.unsentBytes() > 0) {
            long window = Math.min(sendWindow, peerInitialWindow + stream.windowChange);
            if (window <= 0 || !channel.isWritable()) {
                return false;
            }
            int length = (int) Math.min(window, Math.min(stream.unsentBytes(), FrameWriter.FRAME_BYTES_MAX));
            writer.data(stream.id, stream.outgoing, stream.sentBytes, length);
            stream.sentBytes += length;
            stream.windowChange -= length;
            sendWindow -= length;
        }
        return true;
    }

    private void writeBlocked() {
        mayUnblock = false;
        for (S stream : List.copyOf(blocked)) {
            if (writeBody(stream)) {
                blocked.remove(stream);
                onBodySent(stream);
            }
        }
    }

    @Override
    public final void onHeadersRead(
            ChannelHandlerContext context, int streamId, Http2Headers headers, int padding, boolean endStream)
            throws Http2Exception {
        onHeaders(streamId, headers, endStream);
    }

    @Override
    public final void onHeadersRead(
            ChannelHandlerContext context,
            int streamId,
            Http2Headers headers,
            int dependency,
            short weight,
            boolean exclusive,
            int padding,
            boolean endStream)
            throws Http2Exception {
        onHeaders(streamId, headers, endStream);
    }

    @Override
    public final int onDataRead(
            ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endStream) {
        int bytes = data.readableBytes() + padding;
        receivedBytes += bytes;
        if (receivedBytes >= RECEIVE_WINDOW_BYTES / 2) {
            writer.growConnectionWindow(receivedBytes);
            receivedBytes = 0;
        }
        S stream = streams.get(streamId);
        if (stream != null) {
            onData(stream, data, endStream);
        }
        return bytes;
    }

    @Override
    public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings) throws Http2Exception {
        if (settings.headerTableSize() != null) {
            headerBlock.resizeTable(Math.min(settings.headerTableSize(), Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE));
        }
        if (settings.initialWindowSize() != null) {
            peerInitialWindow = settings.initialWindowSize();
            mayUnblock = true;
        }
        writer.acknowledgeSettings();
    }

    @Override
    public final void onWindowUpdateRead(ChannelHandlerContext context, int streamId, int bytes) {
        S stream = streams.get(streamId);
        if (streamId == 0) {
            sendWindow += bytes;
        } else if (stream != null) {
            stream.windowChange += bytes;
        }
        mayUnblock = true;
    }

    @Override
    public void onPingRead(ChannelHandlerContext context, long payload) {
        writer.ping(true, payload);
    }

    @Override
    public final void onPushPromiseRead(
            ChannelHandlerContext context, int streamId, int promisedId, Http2Headers headers, int padding)
            throws Http2Exception {
        throw Http2Exception.connectionError(Http2Error.PROTOCOL_ERROR, "Push is not allowed");
    }

    private final class Reader extends ByteToMessageDecoder {
        private final DefaultHttp2FrameReader frames =
                new DefaultHttp2FrameReader(new DefaultHttp2HeadersDecoder(true, DECODED_HEADER_BYTES_MAX));

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
            try {
                frames.readFrame(context, input, Http2Session.this);
            } catch (Http2Exception.StreamException e) {
                writer.reset(e.streamId(), e.error());
                onMalformed(e.streamId());
            } catch (Http2Exception e) {
                input.skipBytes(input.readableBytes());
                writer.goAway(lastPeerStreamId, e.error());
                writer.flush();
                exceptionCaught(context, e);
            }
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            // The superclass would read on while reading is paused, since no message is passed down the pipeline.
            discardSomeReadBytes();
            if (mayUnblock) {
                writeBlocked();
            }
            onActivity();
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            if (channel.isWritable()) {
                writeBlocked();
            }
            onActivity();
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof ChannelInputShutdownEvent) {
                onInputClosed();
            }
        }

        @Override
        protected void handlerRemoved0(ChannelHandlerContext context) {
            frames.close();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (channel.isOpen()) {
                ConnectionErrors.log(channel, cause);
                channel.close();
            }
        }
    }
}

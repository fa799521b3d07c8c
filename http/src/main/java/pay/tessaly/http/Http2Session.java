package pay.tessaly.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What both ends of an HTTP/2 connection do alike: settings, pings and flow control. Messages are whole, so a
 * stream needs no state machine, and resets are cheap enough to need no rate limit.
 */
abstract class Http2Session<S extends Http2Stream> implements FrameReader.Listener {
    static final int STREAMS_MAX = 1000;

    /** Larger than any body. Memory is bounded by counting the bytes held, not by flow control. */
    private static final int RECEIVE_WINDOW_BYTES = 1 << 30;

    final Channel channel;
    final FrameWriter writer;
    final HpackEncoder headerBlock;
    final IntObjectMap<S> streams = new IntObjectHashMap<>();
    /** Streams whose bodies wait for a window or for the socket, oldest first. */
    final Set<S> blocked = new LinkedHashSet<>();

    int lastPeerStreamId;

    private long sendWindow = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    private long peerInitialWindow = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    private int receivedBytes;
    private boolean mayUnblock;

    Http2Session(Channel channel, boolean usesHuffman) {
        headerBlock = new HpackEncoder(usesHuffman);
        this.channel = channel;
        this.writer = new FrameWriter(channel);
    }

    abstract void onBody(S stream, byte[] bytes, int from, int to, boolean endStream);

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

    /** The stream that an incoming frame is about, if it is open. */
    @Nullable
    S find(int streamId) {
        return streams.get(streamId);
    }

    void remove(S stream) {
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
    public final void onData(int streamId, byte[] bytes, int from, int to, int frameBytes, boolean endStream) {
        receivedBytes += frameBytes;
        if (receivedBytes >= RECEIVE_WINDOW_BYTES / 2) {
            writer.growConnectionWindow(receivedBytes);
            receivedBytes = 0;
        }
        S stream = find(streamId);
        if (stream != null) {
            onBody(stream, bytes, from, to, endStream);
        }
    }

    @Override
    public final void onStreamError(int streamId, Http2Error error) {
        writer.reset(streamId, error);
        onMalformed(streamId);
    }

    @Override
    public void onSettings(Http2Settings settings) {
        if (settings.headerTableSize() != null) {
            headerBlock.resizeTable(
                    (int) Math.min(settings.headerTableSize(), Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE));
        }
        if (settings.initialWindowSize() != null) {
            peerInitialWindow = settings.initialWindowSize();
            mayUnblock = true;
        }
        writer.acknowledgeSettings();
    }

    @Override
    public final void onWindowUpdate(int streamId, int bytes) {
        S stream = streams.get(streamId);
        if (streamId == 0) {
            sendWindow += bytes;
        } else if (stream != null) {
            stream.windowChange += bytes;
        }
        mayUnblock = true;
    }

    @Override
    public void onPing(long payload) {
        writer.ping(true, payload);
    }

    @Override
    public void onPingAcknowledged() {}

    @Override
    public void onGoAway(int lastStreamId) {}

    private final class Reader extends ByteToMessageDecoder {
        private final FrameReader frames = new FrameReader(Http2Session.this);
        /** After any exception, so that no frame is handled twice, or after one that was refused. */
        private boolean failed;

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
            if (failed) {
                input.skipBytes(input.readableBytes());
                return;
            }
            try {
                failed = true;
                frames.read(input);
                failed = false;
            } catch (Http2Exception e) {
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
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (channel.isOpen()) {
                ConnectionErrors.log(channel, cause);
                channel.close();
            }
        }
    }
}

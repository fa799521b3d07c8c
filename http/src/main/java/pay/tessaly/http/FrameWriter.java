package pay.tessaly.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Appends a connection's HTTP/2 frames to one buffer, which is sent once the event loop has done its current work.
 * Netty's own writer takes several buffers and promises for each frame.
 */
final class FrameWriter {
    static final byte[] CLIENT_PREFACE = ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf());
    static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(256 * 1024, 512 * 1024);
    /** The size that every peer accepts. */
    static final int FRAME_BYTES_MAX = Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;

    private static final int FIRST_BUFFER_BYTES = 8 * 1024;
    private static final int FULL_BUFFER_BYTES = 48 * 1024;

    private final Channel channel;
    private final Runnable flushTask = this::flush;
    private @Nullable ByteBuf buffer;
    private boolean flushQueued;
    private long flushByNs = Long.MAX_VALUE;

    FrameWriter(Channel channel) {
        this.channel = channel;
    }

    void clientPreface() {
        output().writeBytes(CLIENT_PREFACE);
    }

    void headers(int streamId, HpackEncoder fields, boolean endStream) {
        ByteBuf output = output();
        byte type = Http2FrameTypes.HEADERS;
        int flags = endStream ? Http2Flags.END_STREAM : 0;
        int offset = 0;
        for (; fields.length() - offset > FRAME_BYTES_MAX; offset += FRAME_BYTES_MAX) {
            frameHeader(output, FRAME_BYTES_MAX, type, flags, streamId)
                    .writeBytes(fields.block(), offset, FRAME_BYTES_MAX);
            type = Http2FrameTypes.CONTINUATION;
            flags = 0;
        }
        frameHeader(output, fields.length() - offset, type, flags | Http2Flags.END_HEADERS, streamId)
                .writeBytes(fields.block(), offset, fields.length() - offset);
        fields.startNextBlock();
    }

    void data(int streamId, byte[] body, int offset, int length) {
        int flags = offset + length == body.length ? Http2Flags.END_STREAM : 0;
        frameHeader(output(), length, Http2FrameTypes.DATA, flags, streamId).writeBytes(body, offset, length);
    }

    void reset(int streamId, Http2Error error) {
        frameHeader(output(), 4, Http2FrameTypes.RST_STREAM, 0, streamId).writeInt((int) error.code());
    }

    void growConnectionWindow(int bytes) {
        frameHeader(output(), 4, Http2FrameTypes.WINDOW_UPDATE, 0, 0).writeInt(bytes);
    }

    void settings(Http2Settings settings) {
        ByteBuf output = frameHeader(output(), 6 * settings.size(), Http2FrameTypes.SETTINGS, 0, 0);
        settings.forEach((key, value) -> output.writeChar(key).writeInt(value.intValue()));
    }

    void acknowledgeSettings() {
        frameHeader(output(), 0, Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0);
    }

    void ping(boolean acknowledge, long payload) {
        frameHeader(output(), 8, Http2FrameTypes.PING, acknowledge ? Http2Flags.ACK : 0, 0)
                .writeLong(payload);
    }

    void goAway(int lastStreamId, Http2Error error) {
        frameHeader(output(), 8, Http2FrameTypes.GO_AWAY, 0, 0)
                .writeInt(lastStreamId)
                .writeInt((int) error.code());
    }

    /** If the loop stands still for longer before its next flush, the connection is closed, and nothing more is sent. */
    void flushWithin(long ms) {
        if (flushByNs == Long.MAX_VALUE) {
            flushByNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(ms);
        }
    }

    void flush() {
        flushQueued = false;
        boolean isTooLate = flushByNs != Long.MAX_VALUE && System.nanoTime() > flushByNs;
        flushByNs = Long.MAX_VALUE;
        if (isTooLate && channel.isOpen()) {
            // Not through TLS, which would send what it holds first.
            channel.pipeline().firstContext().close();
        }
        handOver();
        channel.flush();
    }

    /** Call it between frames only. Full buffers go to the channel early, so that its writability counts them. */
    private ByteBuf output() {
        if (buffer != null && buffer.writerIndex() >= FULL_BUFFER_BYTES) {
            handOver();
        }
        if (!flushQueued) {
            flushQueued = true;
            channel.eventLoop().execute(flushTask);
        }
        if (buffer == null) {
            buffer = channel.alloc().ioBuffer(FIRST_BUFFER_BYTES);
        }
        return buffer;
    }

    private void handOver() {
        ByteBuf full = buffer;
        if (full != null) {
            buffer = null;
            channel.write(full, channel.voidPromise());
        }
    }

    private static ByteBuf frameHeader(ByteBuf output, int length, byte type, int flags, int streamId) {
        return output.writeInt(length << 8 | type).writeByte(flags).writeInt(streamId);
    }
}

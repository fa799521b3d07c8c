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
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Appends a connection's HTTP/2 frames to one buffer, which is sent once the event loop has done its current work.
 * Netty's own writer takes several buffers and promises for each frame.
 */
final class FrameWriter {
    static final byte[] CLIENT_PREFACE = ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf());
    static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(256 * 1024, 512 * 1024);
    /** The size that every peer accepts. */
    static final int FRAME_BYTES_MAX = Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;

    private static final int FIRST_BUFFER_BYTES = 4 * 1024;
    private static final int FULL_BUFFER_BYTES = 32 * 1024;
    private static final int IDLE_BUFFERS_MAX = 64;
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    /** A connection has an array only from its first frame to the flush. The last one that was used is still in the cache. */
    private static final ThreadLocal<ArrayDeque<byte[]>> IDLE_BUFFERS = ThreadLocal.withInitial(ArrayDeque::new);

    private final Channel channel;
    private final Runnable flushTask = this::flush;
    private byte[] buffer = BodyBuffer.EMPTY;
    private int size;
    private boolean flushQueued;
    private long flushByNs = Long.MAX_VALUE;

    FrameWriter(Channel channel) {
        this.channel = channel;
    }

    void clientPreface() {
        reserve(CLIENT_PREFACE.length);
        put(CLIENT_PREFACE, 0, CLIENT_PREFACE.length);
    }

    void headers(int streamId, HpackEncoder fields, boolean endStream) {
        byte type = Http2FrameTypes.HEADERS;
        int flags = endStream ? Http2Flags.END_STREAM : 0;
        int offset = 0;
        for (; fields.length() - offset > FRAME_BYTES_MAX; offset += FRAME_BYTES_MAX) {
            frame(FRAME_BYTES_MAX, type, flags, streamId).put(fields.block(), offset, FRAME_BYTES_MAX);
            type = Http2FrameTypes.CONTINUATION;
            flags = 0;
        }
        frame(fields.length() - offset, type, flags | Http2Flags.END_HEADERS, streamId)
                .put(fields.block(), offset, fields.length() - offset);
        fields.startNextBlock();
    }

    void data(int streamId, byte[] body, int offset, int length) {
        int flags = offset + length == body.length ? Http2Flags.END_STREAM : 0;
        frame(length, Http2FrameTypes.DATA, flags, streamId).put(body, offset, length);
    }

    void reset(int streamId, Http2Error error) {
        frame(4, Http2FrameTypes.RST_STREAM, 0, streamId).putInt((int) error.code());
    }

    void growConnectionWindow(int bytes) {
        frame(4, Http2FrameTypes.WINDOW_UPDATE, 0, 0).putInt(bytes);
    }

    void settings(Http2Settings settings) {
        var payload = ByteBuffer.allocate(6 * settings.size());
        settings.forEach((key, value) -> payload.putChar(key).putInt(value.intValue()));
        frame(payload.capacity(), Http2FrameTypes.SETTINGS, 0, 0).put(payload.array(), 0, payload.capacity());
    }

    void acknowledgeSettings() {
        frame(0, Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0);
    }

    void ping(boolean acknowledge, long payload) {
        frame(8, Http2FrameTypes.PING, acknowledge ? Http2Flags.ACK : 0, 0)
                .putInt((int) (payload >>> 32))
                .putInt((int) payload);
    }

    void goAway(int lastStreamId, Http2Error error) {
        frame(8, Http2FrameTypes.GO_AWAY, 0, 0).putInt(lastStreamId).putInt((int) error.code());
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

    /** Writes a frame's header, and makes room for its payload. */
    private FrameWriter frame(int length, byte type, int flags, int streamId) {
        reserve(Http2CodecUtil.FRAME_HEADER_LENGTH + length);
        putInt(length << 8 | type);
        buffer[size++] = (byte) flags;
        return putInt(streamId);
    }

    private FrameWriter putInt(int value) {
        INT.set(buffer, size, value);
        size += Integer.BYTES;
        return this;
    }

    private void put(byte[] bytes, int offset, int length) {
        System.arraycopy(bytes, offset, buffer, size, length);
        size += length;
    }

    private void reserve(int bytes) {
        while (buffer.length - size < bytes) {
            makeRoom();
        }
    }

    /** Full buffers go to the channel early, so that its writability counts them. */
    private void makeRoom() {
        if (buffer.length == 0) {
            buffer = Objects.requireNonNullElseGet(IDLE_BUFFERS.get().pollLast(), () -> new byte[FIRST_BUFFER_BYTES]);
            if (!flushQueued) {
                flushQueued = true;
                channel.eventLoop().execute(flushTask);
            }
        } else if (buffer.length < FULL_BUFFER_BYTES) {
            buffer = Arrays.copyOf(buffer, 2 * buffer.length);
        } else {
            handOver();
        }
    }

    private void handOver() {
        if (size > 0) {
            ByteBuf frames = channel.alloc().ioBuffer(size).writeBytes(buffer, 0, size);
            ArrayDeque<byte[]> idle = IDLE_BUFFERS.get();
            if (idle.size() < IDLE_BUFFERS_MAX) {
                idle.addLast(buffer);
            }
            buffer = BodyBuffer.EMPTY;
            size = 0;
            channel.write(frames, channel.voidPromise());
        }
    }
}

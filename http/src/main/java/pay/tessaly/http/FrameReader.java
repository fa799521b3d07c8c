package pay.tessaly.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;
import static io.netty.handler.codec.http2.Http2Error.ENHANCE_YOUR_CALM;
import static io.netty.handler.codec.http2.Http2Error.FLOW_CONTROL_ERROR;
import static io.netty.handler.codec.http2.Http2Error.FRAME_SIZE_ERROR;
import static io.netty.handler.codec.http2.Http2Error.PROTOCOL_ERROR;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.concurrent.FastThreadLocal;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Parses and checks the frames that a peer sends: RFC 9113, 4 and 6. journal/http.md says what it gains over Netty's. */
final class FrameReader {
    /** Any of these may throw an error of the whole connection. */
    interface Listener {
        /**
         * A header block for this stream follows soon. What is kept of a call that has waited long has left the processor's cache, and the
         * loads for many overlap if they are made together.
         *
         * @return any number that depends on those loads, or the compiler would drop them
         */
        default int prefetch(int streamId) {
            return 0;
        }

        void onHeaders(int streamId, Http2Head head, boolean endStream) throws Http2Exception;

        /** The array is valid only during the call. {@code frameBytes} includes the padding. */
        void onData(int streamId, byte[] bytes, int from, int to, int frameBytes, boolean endStream);

        /** The stream has broken the protocol, but the connection can go on. */
        void onStreamError(int streamId, Http2Error error);

        void onReset(int streamId, long errorCode);

        void onSettings(Http2Settings settings);

        void onWindowUpdate(int streamId, int bytes);

        void onPing(long payload);

        void onPingAcknowledged();

        void onGoAway(int lastStreamId);
    }

    private static final int BLOCK_BYTES_MAX = HpackDecoder.HEADER_BYTES_MAX * 5 / 4;
    /** Before a block's last. Empty ones would never reach the limit on bytes. */
    private static final int SMALL_FRAGMENTS_MAX = 15;

    private static final int PRIORITY_BYTES = 5;
    private static final int SETTING_BYTES = 6;
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    /** A thread's connections share one array, which so stays in the cache. It holds any frame, and is null while in use. */
    private static final FastThreadLocal<byte @Nullable []> IDLE_ARRAY = new FastThreadLocal<>();

    private final Listener listener;
    private final HpackDecoder hpack = new HpackDecoder();
    private @Nullable SplitBlock split;

    @SuppressWarnings("unused")
    private int prefetched;

    /** A header block whose CONTINUATION frames are still to come. */
    private static final class SplitBlock {
        final int streamId;
        final int flags;
        final BodyBuffer fragments = new BodyBuffer();
        int smallFrames;

        SplitBlock(int streamId, int flags) {
            this.streamId = streamId;
            this.flags = flags;
        }

        void add(byte[] bytes, int from, int to) throws Http2Exception {
            require(smallFrames <= SMALL_FRAGMENTS_MAX, ENHANCE_YOUR_CALM, "A header block has too many frames");
            require(fragments.length() + to - from <= BLOCK_BYTES_MAX, PROTOCOL_ERROR, "A header block is too long");
            smallFrames += to - from < FrameWriter.FRAME_BYTES_MAX / 2 ? 1 : 0;
            fragments.append(bytes, from, to);
        }
    }

    FrameReader(Listener listener) {
        this.listener = listener;
    }

    /**
     * Takes all the whole frames.
     *
     * @throws Http2Exception if the connection can't go on
     */
    void read(ByteBuf input) throws Http2Exception {
        byte[] bytes = Objects.requireNonNullElseGet(
                IDLE_ARRAY.getAndSet(null), () -> new byte[FRAME_HEADER_LENGTH + FrameWriter.FRAME_BYTES_MAX]);
        while (startsWithWholeFrame(input)) {
            int end = Math.min(input.readableBytes(), bytes.length);
            input.getBytes(input.readerIndex(), bytes, 0, end);
            prefetch(bytes, end);
            input.skipBytes(frames(bytes, end));
        }
        IDLE_ARRAY.set(bytes);
    }

    private static boolean startsWithWholeFrame(ByteBuf input) throws Http2Exception {
        if (input.readableBytes() < FRAME_HEADER_LENGTH) {
            return false;
        }
        int length = input.getUnsignedMedium(input.readerIndex());
        require(length <= FrameWriter.FRAME_BYTES_MAX, FRAME_SIZE_ERROR, "A frame is too long");
        return input.readableBytes() >= FRAME_HEADER_LENGTH + length;
    }

    private void prefetch(byte[] bytes, int end) {
        for (int at = 0; end - at >= FRAME_HEADER_LENGTH; at += FRAME_HEADER_LENGTH + (intAt(bytes, at) >>> 8)) {
            if (bytes[at + 3] == Http2FrameTypes.HEADERS) {
                prefetched += listener.prefetch(intAt(bytes, at + 5));
            }
        }
    }

    /** Returns where the last whole frame ends. */
    private int frames(byte[] bytes, int end) throws Http2Exception {
        int at = 0;
        while (end - at >= FRAME_HEADER_LENGTH) {
            int from = at + FRAME_HEADER_LENGTH;
            int to = from + (intAt(bytes, at) >>> 8);
            if (to > end) {
                break;
            }
            byte type = bytes[at + 3];
            int flags = bytes[at + 4];
            int streamId = intAt(bytes, at + 5) & Integer.MAX_VALUE;
            require(split == null || type == Http2FrameTypes.CONTINUATION, PROTOCOL_ERROR, "A header block is cut");
            switch (type) {
                case Http2FrameTypes.DATA, Http2FrameTypes.HEADERS -> padded(type, flags, streamId, bytes, from, to);
                case Http2FrameTypes.CONTINUATION -> continuation(flags, streamId, bytes, from, to);
                default -> control(type, flags, streamId, bytes, from, to - from);
            }
            at = to;
        }
        return at;
    }

    private void padded(byte type, int flags, int streamId, byte[] bytes, int from, int to) throws Http2Exception {
        require(streamId != 0, PROTOCOL_ERROR, "A frame lacks its stream");
        boolean isPadded = has(flags, Http2Flags.PADDED);
        boolean hasPriority = type == Http2FrameTypes.HEADERS && has(flags, Http2Flags.PRIORITY);
        int start = from + (isPadded ? 1 : 0) + (hasPriority ? PRIORITY_BYTES : 0);
        require(start <= to, FRAME_SIZE_ERROR, "A frame is too short");
        int end = to - (isPadded ? bytes[from] & 0xFF : 0);
        require(start <= end, PROTOCOL_ERROR, "A frame's padding is too long");
        if (type == Http2FrameTypes.DATA) {
            listener.onData(streamId, bytes, start, end, to - from, has(flags, Http2Flags.END_STREAM));
        } else if (has(flags, Http2Flags.END_HEADERS)) {
            headers(flags, streamId, bytes, start, end);
        } else {
            split = new SplitBlock(streamId, flags);
            split.add(bytes, start, end);
        }
    }

    private void continuation(int flags, int streamId, byte[] bytes, int from, int to) throws Http2Exception {
        SplitBlock block = split;
        if (block == null || block.streamId != streamId) {
            throw new Http2Exception(PROTOCOL_ERROR, "A frame continues no header block");
        }
        block.add(bytes, from, to);
        if (has(flags, Http2Flags.END_HEADERS)) {
            split = null;
            byte[] whole = block.fragments.take();
            headers(block.flags, streamId, whole, 0, whole.length);
        }
    }

    private void headers(int flags, int streamId, byte[] bytes, int from, int to) throws Http2Exception {
        Http2Head head = hpack.decode(bytes, from, to);
        if (head.isMalformed) {
            listener.onStreamError(streamId, PROTOCOL_ERROR);
        } else {
            listener.onHeaders(streamId, head, has(flags, Http2Flags.END_STREAM));
        }
    }

    private void control(byte type, int flags, int streamId, byte[] bytes, int from, int length) throws Http2Exception {
        boolean isAck = has(flags, Http2Flags.ACK);
        switch (type) {
            case Http2FrameTypes.PRIORITY -> {
                requireShape(streamId != 0, true);
                if (length != PRIORITY_BYTES) {
                    listener.onStreamError(streamId, FRAME_SIZE_ERROR);
                }
            }
            case Http2FrameTypes.RST_STREAM -> {
                requireShape(streamId != 0, length == Integer.BYTES);
                listener.onReset(streamId, unsignedAt(bytes, from));
            }
            case Http2FrameTypes.SETTINGS -> {
                requireShape(streamId == 0, isAck ? length == 0 : length % SETTING_BYTES == 0);
                if (!isAck) {
                    listener.onSettings(settings(bytes, from, from + length));
                }
            }
            case Http2FrameTypes.PUSH_PROMISE -> throw new Http2Exception(PROTOCOL_ERROR, "Push is not allowed");
            case Http2FrameTypes.PING -> {
                requireShape(streamId == 0, length == Long.BYTES);
                if (isAck) {
                    listener.onPingAcknowledged();
                } else {
                    listener.onPing(unsignedAt(bytes, from) << 32 | unsignedAt(bytes, from + Integer.BYTES));
                }
            }
            case Http2FrameTypes.GO_AWAY -> {
                requireShape(streamId == 0, length >= 2 * Integer.BYTES);
                listener.onGoAway(intAt(bytes, from) & Integer.MAX_VALUE);
            }
            case Http2FrameTypes.WINDOW_UPDATE -> {
                requireShape(true, length == Integer.BYTES);
                windowUpdate(streamId, intAt(bytes, from) & Integer.MAX_VALUE);
            }
            default -> {
                // An extension's frame is ignored.
            }
        }
    }

    private void windowUpdate(int streamId, int bytes) throws Http2Exception {
        if (bytes > 0) {
            listener.onWindowUpdate(streamId, bytes);
        } else {
            require(streamId != 0, PROTOCOL_ERROR, "A window grows by nothing");
            listener.onStreamError(streamId, PROTOCOL_ERROR);
        }
    }

    private static Http2Settings settings(byte[] bytes, int from, int to) throws Http2Exception {
        var settings = new Http2Settings();
        for (int at = from; at < to; at += SETTING_BYTES) {
            char key = (char) (intAt(bytes, at) >>> 16);
            try {
                settings.put(key, Long.valueOf(unsignedAt(bytes, at + Character.BYTES)));
            } catch (IllegalArgumentException outOfRange) {
                boolean isWindow = key == Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE;
                throw new Http2Exception(
                        isWindow ? FLOW_CONTROL_ERROR : PROTOCOL_ERROR, "A setting is out of range", outOfRange);
            }
        }
        return settings;
    }

    private static void requireShape(boolean hasRightStream, boolean hasRightLength) throws Http2Exception {
        require(hasRightStream, PROTOCOL_ERROR, "A frame is on the wrong stream");
        require(hasRightLength, FRAME_SIZE_ERROR, "A frame has the wrong length");
    }

    private static void require(boolean holds, Http2Error error, String otherwise) throws Http2Exception {
        if (!holds) {
            throw new Http2Exception(error, otherwise);
        }
    }

    private static boolean has(int flags, int flag) {
        return (flags & flag) != 0;
    }

    private static int intAt(byte[] bytes, int at) {
        return (int) INT.get(bytes, at);
    }

    private static long unsignedAt(byte[] bytes, int at) {
        return Integer.toUnsignedLong(intAt(bytes, at));
    }
}

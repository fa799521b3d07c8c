package pay.tessaly.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.List;

/** Can be paused between requests, so that a long pipeline waits as bytes in the socket, and not as objects. */
final class Http1RequestDecoder extends HttpRequestDecoder {
    private boolean paused;
    private boolean decoding;
    private boolean waking;

    Http1RequestDecoder() {
        super(new HttpDecoderConfig()
                .setMaxInitialLineLength(ServerLimits.HEADER_BYTES_MAX)
                .setMaxHeaderSize(ServerLimits.HEADER_BYTES_MAX));
    }

    /** Whether bytes that were held back by a pause have yet to be looked at. */
    boolean isBehind() {
        return paused || waking;
    }

    void pause(ChannelPipeline pipeline, boolean wanted) {
        boolean resumes = paused && !wanted;
        paused = wanted;
        if (resumes && !decoding) {
            waking = true;
            pipeline.channel().eventLoop().execute(() -> wake(pipeline));
        }
    }

    private void wake(ChannelPipeline pipeline) {
        waking = false;
        ChannelHandlerContext context = pipeline.context(this);
        try {
            if (context != null) {
                channelRead(context, Unpooled.EMPTY_BUFFER);
            }
        } catch (Exception failure) {
            pipeline.fireExceptionCaught(failure);
        }
    }

    /** What has been read from the socket, and has yet to be decoded. */
    int waitingBytes() {
        return actualReadableBytes();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
        decoding = true;
        try {
            super.channelRead(context, bytes);
        } finally {
            decoding = false;
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> out) throws Exception {
        if (!paused) {
            super.decode(context, input, out);
        }
    }

    /** The superclass would read on while it is paused. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        discardSomeReadBytes();
    }

    /** The superclass would take a client's half-close for the end of the requests that wait here. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        context.fireUserEventTriggered(event);
    }
}

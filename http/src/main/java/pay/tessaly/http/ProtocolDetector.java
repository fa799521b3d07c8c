package pay.tessaly.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import java.util.List;

/** Tells HTTP/2 from HTTP/1.1 by its preface, which a client also sends after choosing it with ALPN. */
final class ProtocolDetector extends ByteToMessageDecoder {
    private final ServerConnection connection;
    private final boolean http2;

    ProtocolDetector(ServerConnection connection, boolean http2) {
        this.http2 = http2;
        this.connection = connection;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
        byte[] preface = FrameWriter.CLIENT_PREFACE;
        for (int i = 0; i < Math.min(preface.length, input.readableBytes()); i++) {
            if (!http2 || input.getByte(input.readerIndex() + i) != preface[i]) {
                var decoder = new Http1RequestDecoder();
                var session = new Http1ServerSession(connection, context.channel(), decoder);
                connection.speak(session);
                context.pipeline()
                        .addLast(decoder, new HttpResponseEncoder(), session)
                        .remove(this);
                return;
            }
        }
        if (input.readableBytes() >= preface.length) {
            input.skipBytes(preface.length);
            var session = new Http2ServerSession(connection, context.channel());
            connection.speak(session);
            session.start();
            context.pipeline().remove(this);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            connection.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        connection.close();
    }
}

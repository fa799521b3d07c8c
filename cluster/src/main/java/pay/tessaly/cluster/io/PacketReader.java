package pay.tessaly.cluster.io;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.IOException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.BigEndian;

/**
 * Reads a proven peer's packets, each behind its length. Their bytes go straight into the packet's array, where Netty's
 * decoder would first gather them in a buffer that grows.
 */
final class PacketReader extends SimpleChannelInboundHandler<ByteBuf> {
    private static final Logger LOG = LoggerFactory.getLogger(PacketReader.class);

    private final Consumer<byte[]> receiver;
    private final byte[] length = new byte[Integer.BYTES];

    /** The length, and then the packet. */
    private byte[] part = length;

    private int filled;

    PacketReader(Consumer<byte[]> receiver) {
        this.receiver = receiver;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
        while (true) {
            int taken = Math.min(input.readableBytes(), part.length - filled);
            input.readBytes(part, filled, taken);
            filled += taken;
            if (filled < part.length) {
                return;
            }
            byte[] whole = part;
            part = whole == length ? new byte[checkedLength()] : length;
            filled = 0;
            if (whole != length) {
                receiver.accept(whole);
            }
        }
    }

    private int checkedLength() {
        long bytes = Integer.toUnsignedLong(BigEndian.getInt(length, 0));
        if (bytes > PeerNetwork.MAX_TAKEN_BYTES) {
            throw new TooLongFrameException("a packet has " + bytes + " bytes");
        }
        return (int) bytes;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent) {
            context.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            LOG.warn("closing the connection with {}", context.channel().remoteAddress(), cause);
        }
        context.close();
    }
}

package pay.tessaly.cluster.io;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.ssl.NotSslRecordException;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;

/**
 * Has both ends of a connection prove that they know the cluster's secret, before any packet passes. Each sends a
 * nonce and the feature levels that it can work at, then its address with a signature over that, the other's nonce and its own side.
 */
final class Handshake extends SimpleChannelInboundHandler<ByteBuf> {
    /** @param process drawn at random by each run of a node */
    record Identity(String address, long process) {

        static Identity draw(String address) {
            return new Identity(address, RANDOM.nextLong(1, Long.MAX_VALUE));
        }
    }

    static final int MAX_FRAME_BYTES = 1024;

    private static final Logger LOG = LoggerFactory.getLogger(Handshake.class);
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final AtomicLong LOGGED_SECOND = new AtomicLong();
    private static final long TIMEOUT_S = 10;
    private static final String STOP_ALL = "Stop all nodes, and start them with this release";

    private final SecretKeySpec secret;
    private final Identity own;
    private final FeatureLevel required;
    private final boolean dialled;
    private final BiConsumer<Channel, Identity> onProven;
    private final byte[] nonce = new byte[16];
    private boolean answered;

    Handshake(
            SecretKeySpec secret,
            Identity own,
            FeatureLevel required,
            boolean dialled,
            BiConsumer<Channel, Identity> onProven) {
        this.secret = secret;
        this.own = own;
        this.required = required;
        this.dialled = dialled;
        this.onProven = onProven;
        RANDOM.nextBytes(nonce);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        ReactorIo.ofPeer(context.channel());
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        send(
                context,
                new Encoder()
                        .number(required.orLater(FeatureLevel.FLOOR).number())
                        .bytes(nonce)
                        .number(FeatureLevel.LATEST.number()));
        context.executor()
                .schedule(
                        () -> {
                            if (!context.isRemoved()) {
                                context.close();
                            }
                        },
                        TIMEOUT_S,
                        TimeUnit.SECONDS);
        context.fireChannelActive();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws GeneralSecurityException {
        Decoder in = new Decoder(ByteBufUtil.getBytes(frame));
        if (!answered) {
            answered = true;
            long theyRequire = in.number();
            byte[] challenge = in.bytes();
            checkLevels(theyRequire, in.remaining() > 0 ? in.number() : FeatureLevel.V0_2.number());
            send(
                    context,
                    new Encoder()
                            .text(own.address)
                            .bytes(sign(dialled, challenge, own.address))
                            .number(own.process));
            return;
        }
        String address = in.text();
        if (!MessageDigest.isEqual(in.bytes(), sign(!dialled, nonce, address))) {
            throw new GeneralSecurityException("its TPAY_CLUSTER_SECRET differs");
        }
        context.pipeline().remove(this);
        onProven.accept(context.channel(), new Identity(address, in.number()));
    }

    private void checkLevels(long theyRequire, long theySupport) {
        if (theyRequire > FeatureLevel.LATEST.number()) {
            throw new MalformedException("its cluster needs a later release than this node's; upgrade this node");
        }
        String floor = FeatureLevel.FLOOR.release();
        if (theySupport < FeatureLevel.FLOOR.number()) {
            throw new MalformedException("it runs release %s, and this release needs peers of %s or later. %s"
                    .formatted(FeatureLevel.of(theySupport).release(), floor, STOP_ALL));
        }
        // Such a node still talks to older ones, and would pass them log entries that they can't read.
        if (Math.max(theyRequire, required.number()) < FeatureLevel.FLOOR.number()) {
            throw new MalformedException("its cluster hasn't reached feature level %s. %s".formatted(floor, STOP_ALL));
        }
        if (theySupport < required.number()) {
            throw new MalformedException(
                    "it is too old: this cluster needs release " + required.release() + " or later");
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        Throwable reason = cause instanceof DecoderException && cause.getCause() != null ? cause.getCause() : cause;
        long second = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime());
        if ((reason instanceof SSLException || !(reason instanceof IOException))
                && LOGGED_SECOND.getAndSet(second) != second) {
            // A TLS library's message may quote the bytes that it couldn't read.
            String why = reason instanceof NotSslRecordException ? "it doesn't use TLS" : reason.getMessage();
            LOG.warn(
                    "the node at {} is turned away: {}",
                    context.channel().remoteAddress(),
                    reason instanceof TooLongFrameException
                            ? "it isn't a node, or it uses TLS and this node doesn't"
                            : why);
        }
        context.close();
    }

    private byte[] sign(boolean byDialler, byte[] challenge, String address) throws GeneralSecurityException {
        Mac mac = Mac.getInstance(secret.getAlgorithm());
        mac.init(secret);
        return mac.doFinal(
                new Encoder().flag(byDialler).bytes(challenge).text(address).toBytes());
    }

    private static void send(ChannelHandlerContext context, Encoder frame) {
        context.writeAndFlush(Unpooled.wrappedBuffer(frame.toBytes()));
    }
}

package pay.tessaly.cluster.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.LengthFieldPrepender;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.host.Network;

/**
 * TCP between nodes. Each loop dials a peer when it first has a packet for it. Once two have dialled each other, both use
 * one of the two connections. TCP's acknowledgements then ride on packets, where each would have been a segment. In a larger
 * cluster, only one of the {@link Carriers} dials each peer.
 */
public final class PeerNetwork implements Network {
    /** Above what any node makes now. A log of 0.4.0 can hold a larger entry, and its shard stands until that is replicated. */
    static final int MAX_TAKEN_BYTES = 8 * MAX_PACKET_BYTES;

    private static final Logger LOG = LoggerFactory.getLogger(PeerNetwork.class);
    private static final String FRAMES = "frames";
    private static final int LENGTH_BYTES = 4;
    private static final long REDIAL_MS = 100;
    private static final int DIAL_TIMEOUT_MS = 5000;

    /** Without this, TCP's back-off would keep a connection silent long after a partition has healed. */
    private static final int UNACKNOWLEDGED_MS = 5000;

    private static final int IDLE_S = 600;

    /** Beyond these, packets are dropped. Whoever needs an answer asks again. */
    private static final WriteBufferWaterMark UNSENT = new WriteBufferWaterMark(8 << 20, 16 << 20);

    private static final int MAX_PACKETS_WHILE_DIALLING = 64;

    /** Beyond it the oldest is closed, so silent connections can neither use up the sockets nor keep a peer out. */
    static final int MAX_STRANGERS = 2048;

    private static final class Link {
        final List<byte[]> waiting = new ArrayList<>();

        @Nullable
        Channel proven;

        /** Who answered at the address. */
        Handshake.@Nullable Identity peer;
    }

    /** A connection that a peer dialled from the loop with the same number. */
    private record Accepted(Channel channel, Handshake.Identity peer, AtomicBoolean hasSpoken) {}

    /** Mutual TLS. The handshake over the cluster's secret still follows. */
    public record Tls(SslContext accepting, SslContext dialling) {}

    private final List<EventLoop> loops;
    private final @Nullable Supplier<Tls> tls;

    /** Accepted connections that have yet to prove themselves, oldest first. */
    private final LinkedHashSet<Channel> strangers = new LinkedHashSet<>();

    private volatile @Nullable Carriers carriers;
    private long mostStrangers = MAX_STRANGERS;

    private volatile Supplier<FeatureLevel> requiredLevel = () -> FeatureLevel.V0_2;
    private final Handshake.Identity own;
    private final SecretKeySpec secret;
    private final List<Map<String, Link>> linksByLoop;
    private final List<Map<String, Accepted>> acceptedByLoop;
    private final SharedAddresses sharing = new SharedAddresses();
    private volatile BiConsumer<String, byte[]> receiver = (_, _) -> {};
    private volatile Consumer<String> onClosed = _ -> {};
    private volatile Consumer<String> onIntroduced = _ -> {};

    /** For each address that leads to a node of another, the one that the log last named. */
    private final Map<String, String> loggedHolders = new ConcurrentHashMap<>();

    public PeerNetwork(List<EventLoop> loops, String ownAddress, String secret, @Nullable Supplier<Tls> tls) {
        this.tls = tls;
        this.loops = loops;
        own = Handshake.Identity.draw(ownAddress);
        this.secret = new SecretKeySpec(secret.getBytes(UTF_8), "HmacSHA256");
        linksByLoop =
                loops.stream().<Map<String, Link>>map(_ -> new HashMap<>()).toList();
        acceptedByLoop =
                loops.stream().<Map<String, Accepted>>map(_ -> new HashMap<>()).toList();
    }

    /** Splits a sound {@code HOST:PORT}, without looking the host up. */
    public static InetSocketAddress parse(String address) {
        int colon = address.lastIndexOf(':');
        return InetSocketAddress.createUnresolved(
                address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
    }

    /** Turns away nodes whose build is older than what this gives at the time. */
    public void require(Supplier<FeatureLevel> level) {
        requiredLevel = level;
    }

    /** For a process that has only this many files to spare for connections that have yet to prove themselves. */
    public synchronized void limitStrangers(long files) {
        mostStrangers = Math.min(MAX_STRANGERS, files);
    }

    @Override
    public void onClosed(Consumer<String> listener) {
        onClosed = listener;
    }

    @Override
    public void onIntroduced(Consumer<String> listener) {
        onIntroduced = listener;
    }

    @Override
    public Set<String> sharedAddresses() {
        return sharing.shared();
    }

    @Override
    public long supplantedMs() {
        return sharing.supplantedMs();
    }

    /** Returns the listening socket. */
    public Channel listen(EventLoopGroup group, InetSocketAddress address, BiConsumer<String, byte[]> receiver) {
        this.receiver = receiver;
        var bound = new ServerBootstrap()
                .group(group)
                .channel(EpollServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_MS)
                .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, UNSENT)
                .childHandler(pipeline(null, (channel, peer) -> {
                    forget(channel);
                    var accepted = new Accepted(channel, peer, new AtomicBoolean());
                    receive(channel, packet -> {
                        if (packet.length == 1) {
                            moveTo(Byte.toUnsignedInt(packet[0]), accepted);
                        } else {
                            accepted.hasSpoken.setOpaque(true);
                            deliver(peer, packet);
                        }
                    });
                }))
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IllegalArgumentException(
                    "can't listen on " + address + ": " + bound.cause().getMessage());
        }
        return bound.channel();
    }

    private void deliver(Handshake.Identity peer, byte[] packet) {
        if (packet.length == 0) {
            sharing.onToldOfRival();
        } else {
            sharing.onPacket();
            receiver.accept(peer.address(), packet);
        }
    }

    private static void receive(Channel channel, Consumer<byte[]> packets) {
        channel.pipeline().remove(LengthFieldPrepender.class);
        // The old decoder hands on what came behind the proof there and then.
        channel.pipeline().replace(FRAMES, FRAMES, new PacketReader(packets));
    }

    /** A dialler first names its loop, in one byte. Most of what it sends is for the same loop here. */
    private void moveTo(int loop, Accepted accepted) {
        Channel channel = accepted.channel;
        channel.deregister()
                .addListener(_ -> loops.get(loop % loops.size())
                        .register(channel)
                        .addListener(_ -> {
                            if (loop < loops.size()) {
                                loops.get(loop).execute(() -> offer(loop, accepted));
                            }
                        }));
    }

    private void offer(int loop, Accepted accepted) {
        String address = accepted.peer.address();
        acceptedByLoop.get(loop).put(address, accepted);
        accepted.channel.closeFuture().addListener(_ -> acceptedByLoop.get(loop).remove(address, accepted));
        share(loop, address);
        Carriers shared = carriers;
        if (loop == 0 || (shared != null && loop == shared.loopOf(address))) {
            long periodMs = SharedAddresses.CHECK_EVERY_MS;
            var checks = loops.get(loop)
                    .scheduleWithFixedDelay(
                            () -> checkAddress(loop, accepted), periodMs, periodMs, TimeUnit.MILLISECONDS);
            accepted.channel.closeFuture().addListener(_ -> checks.cancel(false));
        }
    }

    /**
     * An old connection outlives the move of a DNS name, so peers could for ever send to different processes. If another than the
     * linked one speaks from an address, a new dialling decides who has it. The other is told, by an empty packet.
     */
    private void checkAddress(int home, Accepted accepted) {
        String address = accepted.peer.address();
        Link link = linksByLoop.get(home).get(address);
        if (!accepted.hasSpoken.getAndSet(false)
                || link == null
                || link.peer == null
                || link.peer.equals(accepted.peer)) {
            return;
        }
        open(
                home,
                address,
                (channel, holder) -> {
                    channel.close();
                    IntStream.range(0, loops.size())
                            .forEach(loop -> loops.get(loop).execute(() -> keepOnly(holder, loop, address)));
                    if (holder.address().equals(address) && !holder.equals(accepted.peer)) {
                        sharing.noteShared(address);
                        accepted.channel.writeAndFlush(Unpooled.copyInt(0));
                    }
                },
                () -> {});
    }

    private void keepOnly(Handshake.Identity holder, int loop, String address) {
        Link link = linksByLoop.get(loop).get(address);
        if (link != null && link.proven != null && !holder.equals(link.peer)) {
            link.proven.close();
        }
    }

    /**
     * The one with the higher number gives up its own connection. Anyone may claim an address, such as a node's stale
     * double, so the other connection must come from the very process that this node's own dialling reached.
     */
    private void share(int loop, String address) {
        Link link = linksByLoop.get(loop).get(address);
        Accepted accepted = acceptedByLoop.get(loop).get(address);
        if (link != null
                && link.proven != null
                && accepted != null
                && accepted.peer.equals(link.peer)
                && accepted.peer.process() < own.process()) {
            Channel spare = link.proven;
            acceptedByLoop.get(loop).remove(address);
            use(accepted.channel, loop, address, link);
            // What was written to it has arrived by then, or never will.
            loops.get(loop).schedule(() -> spare.close(), UNACKNOWLEDGED_MS, TimeUnit.MILLISECONDS);
        }
    }

    private void use(Channel channel, int loop, String address, Link link) {
        link.proven = channel;
        channel.closeFuture().addListener(_ -> {
            if (channel.equals(link.proven)) {
                // One from before the sharing began closes when it has long been idle, which says nothing of the peer.
                Carriers shared = carriers;
                if (shared == null || !shared.areUsed() || shared.loopOf(address) == loop) {
                    onClosed.accept(address);
                }
                redialLater(loop, address, link);
            }
        });
    }

    @Override
    public void send(int loop, String address, byte[] packet) {
        Carriers shared = carriers;
        if (shared != null && shared.areUsed()) {
            shared.send(address, packet);
        } else {
            write(loop, address, packet);
            flush(loop, address);
        }
    }

    /** While the condition holds, all loops share one connection to each peer, on one of the first {@code count} loops. */
    public void shareConnections(int count, BooleanSupplier when) {
        carriers = loops.size() == 1
                ? null
                : new Carriers(loops.subList(0, count), own.address(), when, this::write, this::flush);
    }

    private void flush(int loop, String address) {
        Link link = linksByLoop.get(loop).get(address);
        if (link != null && link.proven != null) {
            link.proven.flush();
        }
    }

    private void write(int loop, String address, byte[] packet) {
        Link link = linksByLoop.get(loop).computeIfAbsent(address, _ -> dial(loop, address));
        if (link.proven == null) {
            if (link.waiting.size() < MAX_PACKETS_WHILE_DIALLING) {
                link.waiting.add(packet);
            }
        } else if (link.proven.isWritable()) {
            ByteBuf frame = link.proven.alloc().ioBuffer(LENGTH_BYTES + packet.length);
            link.proven.write(frame.writeInt(packet.length).writeBytes(packet), link.proven.voidPromise());
        }
    }

    private Link dial(int loop, String address) {
        Link link = new Link();
        open(
                loop,
                address,
                (channel, peer) -> {
                    if (!peer.address().equals(address)) {
                        turnDown(channel, address, peer.address());
                        return;
                    }
                    loggedHolders.remove(address);
                    receive(channel, packet -> deliver(peer, packet));
                    link.peer = peer;
                    use(channel, loop, address, link);
                    write(loop, address, new byte[] {(byte) loop});
                    link.waiting.forEach(packet -> write(loop, address, packet));
                    channel.flush();
                    link.waiting.clear();
                    share(loop, address);
                },
                () -> {
                    if (link.proven == null) {
                        redialLater(loop, address, link);
                    }
                });
        return link;
    }

    /** A stale DNS record can lead to a node that has inherited the IP address. A kept link would send it another's packets for ever. */
    private void turnDown(Channel channel, String address, String holder) {
        channel.close();
        if (!holder.equals(loggedHolders.put(address, holder))) {
            LOG.info("the address {} leads to the node whose own address is {}", address, holder);
        }
        onIntroduced.accept(holder);
    }

    /** @param onEnd runs when the connection has closed, or couldn't be made */
    private void open(int loop, String address, BiConsumer<Channel, Handshake.Identity> onProven, Runnable onEnd) {
        InetSocketAddress peer = parse(address);
        // Netty's own look-up would block the loop for as long as the name server takes.
        Thread.startVirtualThread(() -> {
            InetSocketAddress found = resolve(peer);
            loops.get(loop).execute(() -> {
                if (found.isUnresolved()) {
                    onEnd.run();
                } else {
                    connect(loop, found, pipeline(peer, onProven), onEnd);
                }
            });
        });
    }

    /** Any of the name's addresses, so that redialling comes to one that works. */
    private static InetSocketAddress resolve(InetSocketAddress peer) {
        try {
            InetAddress[] all = InetAddress.getAllByName(peer.getHostString());
            return new InetSocketAddress(all[ThreadLocalRandom.current().nextInt(all.length)], peer.getPort());
        } catch (UnknownHostException _) {
            return peer;
        }
    }

    private void connect(int loop, InetSocketAddress found, ChannelInitializer<Channel> pipeline, Runnable onEnd) {
        ChannelFuture dialled = new Bootstrap()
                .group(loops.get(loop))
                .channel(EpollSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, DIAL_TIMEOUT_MS)
                .option(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_MS)
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, UNSENT)
                .handler(pipeline)
                .connect(found);
        dialled.addListener(_ -> {
            // If no socket could be made, the channel is a stand-in that never closes.
            if (dialled.isSuccess()) {
                dialled.channel().closeFuture().addListener(_ -> onEnd.run());
            } else {
                onEnd.run();
            }
        });
    }

    private void redialLater(int loop, String address, Link link) {
        loops.get(loop).schedule(() -> linksByLoop.get(loop).remove(address, link), REDIAL_MS, TimeUnit.MILLISECONDS);
    }

    private ChannelInitializer<Channel> pipeline(
            @Nullable InetSocketAddress peer, BiConsumer<Channel, Handshake.Identity> onProven) {
        boolean dialled = peer != null;
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                if (!dialled) {
                    admit(channel);
                }
                if (tls != null) {
                    channel.pipeline()
                            .addLast(
                                    peer == null
                                            ? tls.get().accepting.newHandler(channel.alloc())
                                            : tls.get()
                                                    .dialling
                                                    .newHandler(
                                                            channel.alloc(),
                                                            peer.getHostString().replaceAll("[\\[\\]]|\\.$", ""),
                                                            peer.getPort()));
                }
                channel.pipeline()
                        .addLast(
                                new IdleStateHandler(0, 0, dialled ? IDLE_S : 2 * IDLE_S),
                                new LengthFieldPrepender(LENGTH_BYTES))
                        .addLast(
                                FRAMES,
                                new LengthFieldBasedFrameDecoder(
                                        Handshake.MAX_FRAME_BYTES, 0, LENGTH_BYTES, 0, LENGTH_BYTES))
                        .addLast(new Handshake(secret, own, requiredLevel.get(), dialled, onProven));
            }
        };
    }

    private synchronized void admit(Channel channel) {
        strangers.add(channel);
        channel.closeFuture().addListener(_ -> forget(channel));
        if (strangers.size() > mostStrangers) {
            strangers.removeFirst().close();
        }
    }

    private synchronized void forget(Channel channel) {
        strangers.remove(channel);
    }
}

package pay.tessaly.http;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSessionContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows an {@link Identity}'s files. New connections get the newest certificate that could be loaded, so a renewal
 * that is half copied or wrong changes nothing.
 */
public final class ReloadingSslContext extends SslContext {
    private static final Logger LOG = LoggerFactory.getLogger(ReloadingSslContext.class);
    private static final long LOOK_EVERY_S = 2;
    private static final ScheduledExecutorService WATCHER = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("certificates").daemon().factory());

    /** @param namesPeerHost a node without peers works either way, so only a renewal must keep this */
    record Loaded(SslContext context, Instant expiry, boolean namesPeerHost) {}

    private final Identity identity;
    private final Supplier<Loaded> load;
    private List<Long> loaded;
    private List<Long> reported = List.of();
    private volatile Loaded current;

    ReloadingSslContext(Identity identity, Supplier<Loaded> load) {
        this.identity = identity;
        this.load = load;
        loaded = identity.changedAt();
        current = load.get();
        WATCHER.scheduleWithFixedDelay(this::reloadIfChanged, LOOK_EVERY_S, LOOK_EVERY_S, TimeUnit.SECONDS);
    }

    /** Files that can't be used are tried again, since time or a change of their permissions may be all they lack. */
    synchronized void reloadIfChanged() {
        List<Long> now = identity.changedAt();
        if (!now.equals(loaded)) {
            try {
                Loaded next = load.get();
                if (current.namesPeerHost && !next.namesPeerHost) {
                    throw new IllegalArgumentException("the certificate in " + identity.folder() + " doesn't name "
                            + identity.peerHost() + ", which other nodes dial");
                }
                current = next;
                loaded = now;
                LOG.info("the certificate in {} is reloaded, and expires at {}", identity.folder(), expiry());
            } catch (RuntimeException unusable) {
                if (!now.equals(reported)) {
                    reported = now;
                    LOG.warn("{}; the one before stays in use", unusable.getMessage());
                }
            }
        }
    }

    /** Netty shows its reader of PEM keys only to subclasses. */
    static PrivateKey readKey(Path file) throws GeneralSecurityException, IOException {
        return toPrivateKey(file.toFile(), null);
    }

    /** Of the certificate in use. */
    public Instant expiry() {
        return current.expiry;
    }

    @Override
    public SSLEngine newEngine(ByteBufAllocator allocator) {
        return current.context.newEngine(allocator);
    }

    @Override
    public SSLEngine newEngine(ByteBufAllocator allocator, String peerHost, int peerPort) {
        return current.context.newEngine(allocator, peerHost, peerPort);
    }

    /** The context's own handlers take many records in one call, which those around {@link #newEngine} don't. */
    @Override
    protected SslHandler newHandler(ByteBufAllocator allocator, boolean startTls) {
        return current.context.newHandler(allocator);
    }

    @Override
    protected SslHandler newHandler(ByteBufAllocator allocator, String peerHost, int peerPort, boolean startTls) {
        return current.context.newHandler(allocator, peerHost, peerPort);
    }

    @Override
    public boolean isClient() {
        return current.context.isClient();
    }

    @Override
    public List<String> cipherSuites() {
        return current.context.cipherSuites();
    }

    @Override
    @SuppressWarnings("deprecation")
    public io.netty.handler.ssl.ApplicationProtocolNegotiator applicationProtocolNegotiator() {
        return current.context.applicationProtocolNegotiator();
    }

    @Override
    public SSLSessionContext sessionContext() {
        return current.context.sessionContext();
    }
}

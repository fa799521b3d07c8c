package pay.tessaly.http;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The process's one budget of open files. Storage, peers and the archive take what they need, and a margin is kept for their growth.
 * Every HTTP connection, dialled or accepted, draws on the rest.
 *
 * <p>A destination may hold only as many as stay free. So one that has gone silent holds half, two hold a third each, and some are always left.
 */
public final class OpenFiles {
    private static final Logger LOG = LoggerFactory.getLogger(OpenFiles.class);

    /** The margin, the JVM's own files, a few shards and the least for HTTP. */
    private static final int LEAST_LIMIT = 768;

    /** HTTP gets this many even if they are the margin's, since a node without any could do nothing. */
    private static final int LEAST_FOR_HTTP = 128;

    /** Besides an eighth of the limit. An archive's store can open half of these at once. */
    private static final int FIXED_MARGIN = 256;

    private static final long COUNT_EVERY_NS = TimeUnit.SECONDS.toNanos(1);

    public static final OpenFiles OF_PROCESS = new OpenFiles(
            ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getMaxFileDescriptorCount(),
            OpenFiles::countOpen);

    private static final class Destination {
        int held;
        int holders;
    }

    private final long limit;
    private final LongSupplier open;
    private final Map<String, Destination> destinations = new HashMap<>();
    private long forHttp = LEAST_FOR_HTTP;
    private long heldByAll;
    private long countAtNs = System.nanoTime();
    private boolean isShort;

    /** @param open counts all files that are open, this budget's connections included */
    OpenFiles(long limit, LongSupplier open) {
        this.limit = limit;
        this.open = open;
    }

    /** The listing needs a file itself. */
    private static long countOpen() {
        String[] files = new File("/proc/self/fd").list();
        return files == null ? Integer.MAX_VALUE : files.length;
    }

    /** @throws IllegalArgumentException if the limit is too low for a node that keeps this many connections to its peers */
    public void requireRoomForPeers(int connections) {
        long needed = LEAST_LIMIT + connections * 8L / 7;
        if (limit < needed) {
            throw new IllegalArgumentException(
                    "this process may open only %d files, and needs at least %d. Raise the limit, with `ulimit -n` or LimitNOFILE"
                            .formatted(limit, needed));
        }
    }

    /** How many connections that have yet to prove themselves a peer may take of the margin. */
    public long forStrangers() {
        return limit / 16;
    }

    /** @param destination the same for all who call one server, or who accept for one */
    Holder holderFor(String destination) {
        return new Holder(destination);
    }

    private long free() {
        long nowNs = System.nanoTime();
        if (nowNs - countAtNs >= 0) {
            countAtNs = nowNs + COUNT_EVERY_NS;
            long others = open.getAsLong() - heldByAll;
            long left = limit - limit / 8 - FIXED_MARGIN - others;
            if (left < LEAST_FOR_HTTP && !isShort) {
                LOG.error(
                        "storage and peers take nearly all of the {} files that this process may open; raise that limit",
                        limit);
            }
            isShort = left < LEAST_FOR_HTTP;
            forHttp = Math.max(LEAST_FOR_HTTP, left);
        }
        return forHttp - heldByAll;
    }

    /** One event loop's client of a destination, or its share of a server. */
    final class Holder {
        private final String name;
        private int held;

        private Holder(String name) {
            this.name = name;
        }

        /** How many more it may open, or if negative, how many it has too many. It gets an equal part of its destination's, whatever the others hold. */
        long room() {
            synchronized (OpenFiles.this) {
                Destination shared = destinations.getOrDefault(name, new Destination());
                long holders = shared.holders + (held == 0 ? 1L : 0L);
                long free = free();
                return Math.max(Math.ceilDiv(free - shared.held, 2), Math.ceilDiv(free - held * holders, holders + 1));
            }
        }

        /** Counts it until it closes. */
        void hold(Channel channel) {
            // If no socket could be made, the channel is a stand-in that never closes.
            if (channel.isOpen()) {
                add(1);
                channel.closeFuture().addListener(_ -> add(-1));
            }
        }

        private void add(int files) {
            synchronized (OpenFiles.this) {
                Destination shared = destinations.computeIfAbsent(name, _ -> new Destination());
                shared.holders += Integer.signum(held + files) - Integer.signum(held);
                shared.held += files;
                held += files;
                heldByAll += files;
                if (shared.held == 0) {
                    destinations.remove(name);
                }
            }
        }
    }
}

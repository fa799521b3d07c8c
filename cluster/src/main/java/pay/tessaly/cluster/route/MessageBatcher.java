package pay.tessaly.cluster.route;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.Loop;

/**
 * Gathers the messages that one reactor sends in one turn of its loop, into one packet for each node. A busy reactor of
 * a large cluster gathers them for a {@link Pace}'s interval, so that its shards' rounds share their packets.
 */
public final class MessageBatcher {
    private static final int FULL_PACKET_BYTES = 1 << 20;

    /** A buffer that has grown beyond this isn't kept, or each peer's would come to be as large as the largest packet. */
    private static final int MAX_SPARE_BYTES = 256 << 10;

    /** Well above what heartbeats come to. Below it, waiting would gather little. */
    private static final double BUSY_MESSAGES_PER_S = 500;

    private final Loop loop;
    private final View view;
    private final BiConsumer<String, byte[]> network;
    private final Map<String, Encoder> packets = new LinkedHashMap<>();
    private final ArrayDeque<Encoder> spare = new ArrayDeque<>();
    private final RateMeter messages;
    private long flushedMs;

    public MessageBatcher(Loop loop, View view, BiConsumer<String, byte[]> network) {
        this.loop = loop;
        this.view = view;
        this.network = network;
        flushedMs = loop.nowMs();
        messages = new RateMeter(flushedMs);
    }

    public void send(String address, Message.Type type, int target, Encodable body) {
        Encoder packet = packets.get(address);
        if (packet == null) {
            if (packets.isEmpty()) {
                flushSoon();
            }
            packet = (spare.isEmpty() ? new Encoder() : spare.pop()).number(view.clusterId());
            packets.put(address, packet);
        }
        Message.write(packet, type, target, body);
        messages.count();
        if (packet.size() >= FULL_PACKET_BYTES) {
            packets.remove(address);
            network.accept(address, packet.toBytes());
        }
    }

    private void flushSoon() {
        long intervalMs = Pace.intervalMs(view);
        long waitMs = 0;
        if (intervalMs > 0) {
            long nowMs = loop.nowMs();
            waitMs = messages.perS(nowMs) < BUSY_MESSAGES_PER_S
                    ? 0
                    : Math.clamp(flushedMs + intervalMs - nowMs, 0, intervalMs);
            flushedMs = nowMs + waitMs;
        }
        if (waitMs > 0) {
            loop.schedule(waitMs, this::flush);
        } else {
            loop.execute(this::flush);
        }
    }

    private void flush() {
        packets.forEach((address, packet) -> {
            network.accept(address, packet.toBytes());
            if (packet.array().length <= MAX_SPARE_BYTES) {
                spare.push(packet.clear());
            }
        });
        packets.clear();
    }
}

package pay.tessaly.cluster.route;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.Loop;

/**
 * Gathers the messages that one reactor sends in one turn of its loop, into one packet for each node. In a large cluster it
 * gathers them for longer, at one {@link Pace} for Raft's and another for the rest.
 */
public final class MessageBatcher {
    private static final int FULL_PACKET_BYTES = 1 << 20;

    /** A buffer that has grown beyond this isn't kept, or each peer's would come to be as large as the largest packet. */
    static final int MAX_SPARE_BYTES = 256 << 10;

    /** Well above what heartbeats come to. Below it, waiting would gather little. */
    private static final double BUSY_MESSAGES_PER_S = 500;

    private final Loop loop;
    private final View view;
    private final BiConsumer<String, byte[]> network;
    private final ArrayDeque<Encoder> spare = new ArrayDeque<>();
    private final Pace pace;
    private final Tick tick;
    private final Packets ofRaft;
    private final Packets ofCalls;
    private final RateMeter messages;

    public MessageBatcher(Loop loop, View view, BiConsumer<String, byte[]> network) {
        this.loop = loop;
        this.view = view;
        this.network = network;
        pace = new Pace(loop::nowMs);
        tick = new Tick(loop);
        ofRaft = new Packets(pace::raftMs);
        ofCalls = new Packets(pace::callsMs);
        messages = new RateMeter(loop.nowMs());
    }

    public Tick tick() {
        return tick;
    }

    Pace pace() {
        return pace;
    }

    public void send(String address, Message.Type type, int target, Encodable body) {
        messages.count();
        // Without a pace, all messages share their packets.
        (type == Message.Type.PEER || !Pace.appliesTo(view) ? ofRaft : ofCalls).add(address, type, target, body);
        if (type != Message.Type.PEER && type != Message.Type.RELAY) {
            tick.countMessage();
        }
    }

    private final class Packets {
        private final LongSupplier intervalMs;
        private final Map<String, Encoder> byAddress = new LinkedHashMap<>();
        private long flushedMs = loop.nowMs();

        Packets(LongSupplier intervalMs) {
            this.intervalMs = intervalMs;
        }

        void add(String address, Message.Type type, int target, Encodable body) {
            Encoder packet = byAddress.get(address);
            if (packet == null) {
                if (byAddress.isEmpty()) {
                    flushSoon();
                }
                packet = (spare.isEmpty() ? new Encoder() : spare.pop()).number(view.clusterId());
                byAddress.put(address, packet);
            }
            Message.write(packet, type, target, body);
            if (packet.size() >= FULL_PACKET_BYTES) {
                byAddress.remove(address);
                network.accept(address, packet.toBytes());
            }
        }

        private void flushSoon() {
            long nowMs = loop.nowMs();
            // Ticks have gathered the messages already.
            boolean isPaced =
                    Pace.appliesTo(view) && messages.perS(nowMs) >= BUSY_MESSAGES_PER_S && !tick.isGathering();
            long paceMs = isPaced ? intervalMs.getAsLong() : 0;
            long waitMs = Math.clamp(flushedMs + paceMs - nowMs, 0, paceMs);
            flushedMs = nowMs + waitMs;
            if (waitMs > 0) {
                loop.schedule(waitMs, this::flush);
            } else {
                loop.execute(this::flush);
            }
        }

        private void flush() {
            byAddress.forEach((address, packet) -> {
                network.accept(address, packet.toBytes());
                if (packet.array().length <= MAX_SPARE_BYTES) {
                    spare.push(packet.clear());
                }
            });
            byAddress.clear();
        }
    }
}

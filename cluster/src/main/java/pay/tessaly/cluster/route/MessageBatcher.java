package pay.tessaly.cluster.route;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.Loop;

/** Gathers the messages that one reactor sends in one turn of its loop, into one packet for each node. */
public final class MessageBatcher {
    private static final int FULL_PACKET_BYTES = 1 << 20;

    private final Loop loop;
    private final View view;
    private final BiConsumer<String, byte[]> network;
    private final Map<String, Encoder> packets = new LinkedHashMap<>();
    private final ArrayDeque<Encoder> spare = new ArrayDeque<>();

    public MessageBatcher(Loop loop, View view, BiConsumer<String, byte[]> network) {
        this.loop = loop;
        this.view = view;
        this.network = network;
    }

    public void send(String address, Message.Type type, int target, Encodable body) {
        Encoder packet = packets.get(address);
        if (packet == null) {
            if (packets.isEmpty()) {
                loop.execute(this::flush);
            }
            packet = (spare.isEmpty() ? new Encoder() : spare.pop()).number(view.clusterId());
            packets.put(address, packet);
        }
        int start = packet.choice(type).number(target).fixed32(0).size();
        body.write(packet);
        packet.fixed32At(start - Integer.BYTES, packet.size() - start);
        if (packet.size() >= FULL_PACKET_BYTES) {
            packets.remove(address);
            network.accept(address, packet.toBytes());
        }
    }

    private void flush() {
        packets.forEach((address, packet) -> {
            network.accept(address, packet.toBytes());
            spare.push(packet.clear());
        });
        packets.clear();
    }
}

package pay.tessaly.simulation.fuzz;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/**
 * Sends malformed copies of real packets, which must change nothing and stop no node. A copy is only ever cut short or
 * given an unknown type: a changed value would be a lie, and nodes trust each other.
 */
public final class BadPackets implements Scenario {
    private static final double SHARE = 0.2;

    private final Timeline time;

    public BadPackets(World world) {
        time = world.time();
        world.wires().forgeWith(packet -> world.isFaulty() && time.chance(SHARE) ? forge(packet) : new byte[0]);
    }

    private byte[] forge(byte[] packet) {
        Decoder in = new Decoder(packet);
        Encoder out = new Encoder().number(in.number());
        List<Message> messages = new ArrayList<>();
        while (in.remaining() > 0) {
            messages.add(Message.read(in));
        }
        Message message = time.any(messages);
        byte[] body = message.body().rest();
        if (body.length == 0) {
            return new byte[0];
        }
        int kept = time.random().nextInt(body.length);
        time.count("malformed " + message.type() + " letters", 1);
        return out.number(time.chance(0.05) ? Byte.MAX_VALUE : message.type().ordinal())
                .number(message.target())
                .fixed32(time.chance(0.1) ? time.random().nextInt() | 1 << 30 : kept)
                .raw(body, 0, kept)
                .toBytes();
    }
}

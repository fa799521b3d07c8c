package pay.tessaly.simulation.split;

import java.util.function.Predicate;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.route.Message;

/** Takes messages out of packets. */
public final class Censor {
    private Censor() {}

    public static byte[] without(byte[] packet, Predicate<Message> unwanted) {
        Decoder in = new Decoder(packet);
        Encoder kept = new Encoder().number(in.number());
        while (in.remaining() > 0) {
            int start = packet.length - in.remaining();
            if (!unwanted.test(Message.read(in))) {
                kept.raw(packet, start, packet.length - in.remaining() - start);
            }
        }
        return kept.toBytes();
    }
}

package pay.tessaly.simulation.split;

import java.nio.charset.StandardCharsets;
import java.util.function.Predicate;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.simulation.world.World;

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

    /** Peers' answers are lost if they have this text, such as the name in a file's header. Returns what ends that. */
    public static Runnable withholdAnswersWith(World world, String text) {
        world.wires()
                .censorWith((_, _, packet) -> without(
                        packet,
                        message -> message.type() == Message.Type.ANSWER
                                && new String(message.body().rest(), StandardCharsets.ISO_8859_1).contains(text)));
        return () -> world.wires().censorWith((_, _, packet) -> packet);
    }
}

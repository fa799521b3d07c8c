package pay.tessaly.simulation.network;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.route.Message;

/** Takes packets apart, and puts them together. */
public final class Packets {
    private Packets() {}

    public static List<Message> messages(byte[] packet) {
        Decoder in = new Decoder(packet);
        in.number();
        List<Message> messages = new ArrayList<>();
        while (in.remaining() > 0) {
            messages.add(Message.read(in));
        }
        return messages;
    }

    /** A packet of the same cluster, with only these messages. */
    public static byte[] with(List<Message> messages, byte[] packet) {
        Encoder out = new Encoder().number(new Decoder(packet).number());
        messages.forEach(message -> Message.write(out, message.type(), message.target(), message.body()::copyRest));
        return out.toBytes();
    }
}

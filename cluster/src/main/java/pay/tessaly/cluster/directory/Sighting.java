package pay.tessaly.cluster.directory;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** A process has used a member's name at an address that isn't the listed one, or beside another at that one. */
public record Sighting(String name, String address) implements Encodable {
    /** Stands for the address of a process that shares the listed one. */
    static final String SAME_ADDRESS = "";

    @Override
    public void write(Encoder out) {
        out.text(name).text(address);
    }

    static Sighting read(Decoder in) {
        return new Sighting(in.text(), in.text());
    }
}

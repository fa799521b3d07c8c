package pay.tessaly.base;

/** Something with a binary form. By convention its class has a static {@code read(Decoder)} too. */
public interface Encodable {
    void write(Encoder out);

    default byte[] toBytes() {
        Encoder out = new Encoder();
        write(out);
        return out.toBytes();
    }
}

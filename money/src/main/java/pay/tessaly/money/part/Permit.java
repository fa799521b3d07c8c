package pay.tessaly.money.part;

import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * Goes in front of a command, and lets it make one change. The shard refuses every later command with the same permit, however
 * long that was on its way. Since V0_8.
 *
 * @param subject the id by which a checkout shard owns the command, so that the permit's record follows it in a split
 * @param name has no space
 */
public record Permit(String subject, String name) implements Encodable {
    /** No part or command has this number. */
    private static final int MARK = 122;

    public Encodable on(Encodable command) {
        return out -> {
            write(out.number(MARK));
            command.write(out);
        };
    }

    public static boolean isNext(Decoder command) {
        return command.startsWith(MARK);
    }

    static @Nullable Permit take(Decoder command) {
        return command.skipIf(MARK) ? read(command) : null;
    }

    /** The command that spends it without a change. Its answer is a flag, which says whether it had made one. */
    public Encodable closing() {
        return PartTag.PERMITS.address(this);
    }

    String key() {
        return "^permit:" + name + ' ' + subject;
    }

    static String subjectIn(String key) {
        return key.substring(key.indexOf(' ') + 1);
    }

    @Override
    public void write(Encoder out) {
        out.text(subject).text(name);
    }

    public static Permit read(Decoder in) {
        return new Permit(in.text(), in.text());
    }
}

package pay.tessaly.money.saga;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;

/** Says who asked for a command that has no place of its own for that. It goes in front of the command and its part's tag, from V0_5 on. */
public final class Signature {
    /** No part has this number. */
    private static final int MARK = 126;

    private Signature() {}

    public static Encodable sign(Requester requester, Encodable command) {
        return out -> {
            requester.write(out.number(MARK));
            command.write(out);
        };
    }

    /** Unknown if the command has none. */
    public static Requester take(Decoder command) {
        return !command.startsBelow(MARK) && command.skipIf(MARK) ? Requester.read(command) : Requester.UNKNOWN;
    }
}

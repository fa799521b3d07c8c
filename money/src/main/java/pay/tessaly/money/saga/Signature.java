package pay.tessaly.money.saga;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;

/**
 * Says who asked for a command that has no place of its own for that. It goes in front of the command and its part's tag, from V0_5 on.
 *
 * @param request see {@link Act#request}. Empty below V0_7
 */
public record Signature(Requester requester, String request) {
    /** No part or command has these numbers. */
    private static final int MARK = 126;

    private static final int REQUEST_FOLLOWS = 124;

    private static final Signature NONE = new Signature(Requester.UNKNOWN, "");

    public Encodable on(Encodable command) {
        return out -> {
            requester.write(out.number(MARK));
            command.write(request.isEmpty() ? out : out.number(REQUEST_FOLLOWS).text(request));
        };
    }

    /** Its requester is unknown if the command has none. */
    public static Signature take(Decoder command) {
        return !command.startsBelow(MARK) && command.skipIf(MARK)
                ? new Signature(Requester.read(command), command.skipIf(REQUEST_FOLLOWS) ? command.text() : "")
                : NONE;
    }
}

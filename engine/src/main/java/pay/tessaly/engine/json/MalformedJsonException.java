package pay.tessaly.engine.json;

import pay.tessaly.base.MalformedException;

/** The bytes aren't JSON. Its message gives the place, as in {@code line: 1, column: 7}, and never quotes them. */
public final class MalformedJsonException extends MalformedException {
    private static final long serialVersionUID = 1;

    MalformedJsonException(int line, int column) {
        super("line: " + line + ", column: " + column);
    }
}

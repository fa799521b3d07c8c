package pay.tessaly.cli.adapter;

/** What one check saw. */
public record Finding(Verdict verdict, String detail) {
    public enum Verdict {
        PASSED,
        FAILED,
        /** Nothing happened that could have shown a breach. */
        UNTESTED,
        /** The adapter keeps to the protocol, but lacks something without which a harm can't be prevented. */
        LIMITED
    }

    static Finding passed(String detail) {
        return new Finding(Verdict.PASSED, detail);
    }

    static Finding limited(String harm) {
        return new Finding(Verdict.LIMITED, harm);
    }

    static Finding untested(String why) {
        return new Finding(Verdict.UNTESTED, why);
    }
}

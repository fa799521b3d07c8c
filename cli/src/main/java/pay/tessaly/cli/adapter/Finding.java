package pay.tessaly.cli.adapter;

/** What one check saw. */
public record Finding(Verdict verdict, String detail) {
    public enum Verdict {
        PASSED,
        FAILED,
        /** Nothing happened that could have shown a breach. */
        UNTESTED
    }

    static Finding passed(String detail) {
        return new Finding(Verdict.PASSED, detail);
    }

    static Finding untested(String why) {
        return new Finding(Verdict.UNTESTED, why);
    }
}

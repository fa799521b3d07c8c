package pay.tessaly.load.trace;

/** A node's span. Its times are put on the run's clock only when they are used, since the estimate improves until then. */
record Span(Name name, long id, long parentId, int node, NodeClock clock, long nodeStartUs, long nodeEndUs) {
    /** The spans that a completed checkout's path is made of. */
    enum Name {
        REQUEST,
        QUEUE,
        COMMIT,
        CHECKOUT,
        AUTHORIZATION,
        CAPTURE,
        COMMIT_POSTING,
        POST,
        COMMIT_COMPLETED,
        OTHER;

        static Name of(String written) {
            return switch (written) {
                case "queue" -> QUEUE;
                case "commit" -> COMMIT;
                case "checkout" -> CHECKOUT;
                case "gateway authorization" -> AUTHORIZATION;
                case "gateway capture" -> CAPTURE;
                case "commit posting" -> COMMIT_POSTING;
                case "post" -> POST;
                case "commit completed" -> COMMIT_COMPLETED;
                default -> written.contains(" /") ? REQUEST : OTHER;
            };
        }
    }

    long startUs() {
        return clock.toRunUs(nodeStartUs);
    }

    long endUs() {
        return clock.toRunUs(nodeEndUs);
    }
}

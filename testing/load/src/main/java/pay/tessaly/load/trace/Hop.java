package pay.tessaly.load.trace;

/** The parts of the time that the cluster adds to a completed checkout, in order. The name in lower case is the JSON field. */
public enum Hop {
    CLIENT_TO_NODE("client to node"),
    NODE_TO_LEADER("node to leader"),
    WAIT_FOR_COMMIT_1("wait for commit 1"),
    COMMIT_1("commit 1: the submit"),
    TO_AUTHORIZATION("to the authorization"),
    GATEWAY_AND_BACK("gateway and back, twice"),
    TO_CAPTURES("to the captures"),
    WAIT_FOR_COMMIT_2("wait for commit 2"),
    COMMIT_2("commit 2: the captures"),
    OUTBOX("in the outbox"),
    LEADER_TO_LEDGER("leader to ledger"),
    WAIT_FOR_COMMIT_3("wait for commit 3"),
    COMMIT_3("commit 3: the entries"),
    LEDGER_TO_LEADER("ledger to leader"),
    WAIT_FOR_COMMIT_4("wait for commit 4"),
    COMMIT_4("commit 4: completed"),
    LEADER_TO_NODE("leader to node"),
    NODE_TO_CLIENT("node to client");

    private final String label;

    Hop(String label) {
        this.label = label;
    }

    public String label() {
        return label;
    }
}

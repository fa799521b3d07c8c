package pay.tessaly.simulation.script;

import java.util.Set;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.simulation.world.Machine;

/** For a test that decides who may win an election. */
public final class Candidacies {
    private static final Set<PeerMessage.Kind> REQUESTS = Set.of(PeerMessage.Kind.PRE_VOTE, PeerMessage.Kind.VOTE);

    private static final Set<PeerMessage.Kind> SUPPORT = Set.of(PeerMessage.Kind.VOTED, PeerMessage.Kind.TAKE_OVER);

    private Candidacies() {}

    /** Whether this message between two replicas could make another machine than this one their leader. */
    public static boolean isAgainst(Machine winner, Machine from, Machine to, int replicas, Message message) {
        PeerMessage.Kind kind =
                PeerMessage.read(from, to, replicas, message.body(), () -> {}).kind();
        return (from == winner ? SUPPORT : REQUESTS).contains(kind);
    }
}

package pay.tessaly.cluster.replica;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.replica.PeerLink.Kind;

/**
 * Finds out whether a replica is silent to all its peers, or only slow, or only out of its leader's reach. A leader that misses
 * a follower names it to the others. Each then calls it until it answers, and counts the time for itself, across leaders. An
 * answer waits for the disk no more than a report does, so whoever answers would let a peer start. One that answers and takes no
 * part counts as silent, since it may be waiting for a peer that it can't reach. Since V0_4.
 */
final class RollCall {
    /** Longer than a restart or a network's hiccup, and well within the 20 s that the manual promises. */
    static final long SILENT_MS = 11_000;

    /** An answer stands for so long. */
    private static final long FRESH_MS = 1000;

    /**
     * @param takesPart whether the sender has passed the {@link RestartRule}
     * @param silent the peers that it has called in vain for long enough
     * @param takingPart those that have just told it that they take part
     */
    record Answer(boolean takesPart, List<Integer> silent, List<Integer> takingPart) implements Encodable {
        static final Answer NONE = new Answer(false, List.of(), List.of());

        @Override
        public void write(Encoder out) {
            writeIds(takingPart, writeIds(silent, out.flag(takesPart)));
        }

        static Answer read(Decoder in) {
            return new Answer(in.flag(), in.list(Decoder::count), in.list(Decoder::count));
        }
    }

    private static final class Peer {
        boolean isCalled;
        long silentMs;
        long answeredMs = Long.MIN_VALUE;
        Answer answer = Answer.NONE;
    }

    private final Loop loop;
    private final PeerLink link;
    private final int replicaId;
    private final List<Peer> peers;
    private long tickedMs;

    RollCall(Loop loop, PeerLink link, int replicaId, int replicas) {
        this.loop = loop;
        this.link = link;
        this.replicaId = replicaId;
        peers = Stream.generate(Peer::new).limit(replicas).toList();
        tickedMs = loop.nowMs();
    }

    /** @param misses the peers that this replica has a reason to ask about */
    void tick(IntPredicate misses) {
        // While this process was frozen it called nobody, so that time doesn't count as a peer's silence.
        long passedMs = Math.min(loop.nowMs() - tickedMs, FRESH_MS);
        tickedMs = loop.nowMs();
        List<Integer> missed = others(misses);
        for (int id = 0; id < peers.size(); id++) {
            Peer peer = peers.get(id);
            peer.silentMs += peer.isCalled ? passedMs : 0;
            peer.isCalled |= missed.contains(id);
            if (id != replicaId && (peer.isCalled || !missed.isEmpty())) {
                link.send(id, Kind.ROLL_CALL, out -> writeIds(missed, out));
            }
        }
    }

    /** Once, and without counting anyone's silence. */
    void callAll() {
        link.broadcast(Kind.ROLL_CALL, out -> writeIds(List.of(), out));
    }

    void onCall(Decoder call) {
        List<Integer> missed = call.list(Decoder::count);
        others(missed::contains).forEach(id -> peers.get(id).isCalled = true);
    }

    Answer answer(boolean takesPart) {
        return new Answer(takesPart, others(this::isSilentHere), others(id -> freshAnswerOf(id).takesPart));
    }

    void onAnswer(int from, Answer answer) {
        if (isSilentHere(from) && !hasAnsweredSince(from, loop.nowMs() - FRESH_MS)) {
            // It may be this replica that was cut off, and then the others are about to answer too.
            peers.forEach(each -> each.silentMs = Math.min(each.silentMs, SILENT_MS - FRESH_MS));
        }
        Peer peer = peers.get(from);
        if (answer.takesPart) {
            peer.isCalled = false;
            peer.silentMs = 0;
        }
        peer.answeredMs = loop.nowMs();
        peer.answer = answer;
    }

    /** Whether this replica and all that answer it, who must be a majority, have called that one in vain. */
    boolean isSilentToAll(int other) {
        List<Integer> answering = others(id -> id != other && hasAnsweredSince(id, loop.nowMs() - FRESH_MS));
        return isSilentHere(other)
                && answering.size() + 1 >= Shard.majorityOf(peers.size())
                && answering.stream().allMatch(id -> freshAnswerOf(id).silent.contains(other));
    }

    /**
     * Whether anyone has just heard that it takes part. One that is still starting must stay out, since it learns from
     * that mark whether it has applied entries that the shard went on without.
     */
    boolean takesPart(int other) {
        return saysItTakesPart(other)
                || !others(id -> freshAnswerOf(id).takingPart.contains(other)).isEmpty();
    }

    boolean saysItTakesPart(int other) {
        return freshAnswerOf(other).takesPart;
    }

    boolean hasAnsweredSince(int other, long sinceMs) {
        return peers.get(other).answeredMs >= sinceMs;
    }

    private Answer freshAnswerOf(int other) {
        return hasAnsweredSince(other, loop.nowMs() - FRESH_MS) ? peers.get(other).answer : Answer.NONE;
    }

    private boolean isSilentHere(int other) {
        return peers.get(other).silentMs >= SILENT_MS;
    }

    private List<Integer> others(IntPredicate which) {
        return IntStream.range(0, peers.size())
                .filter(id -> id != replicaId && which.test(id))
                .boxed()
                .toList();
    }

    private static Encoder writeIds(List<Integer> replicaIds, Encoder out) {
        return out.list(replicaIds, (id, to) -> to.number(id));
    }
}

package pay.tessaly.cluster.raft;

import static pay.tessaly.cluster.raft.Consensus.HEARTBEAT_TIMEOUT_MS;

import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.ShardLog;

/**
 * Screens the messages of elections, so that none goes against the restart rule or a quorum mark, and each vote says
 * how long an earlier leader's lease may still last.
 */
final class Voting {

    private final RaftMember member;
    private final Loop loop;
    private final ShardLog log;
    private final Consensus.Owner owner;
    private final ElectionTimer elections;
    private final LeaderWatch watch;
    private final EarlierLeases leases;
    private final long startedMs;

    /** The last candidate that a leader asked to stand, and its term. That leader had ended its lease, and outwaited earlier ones. */
    private int heir;

    private int heirsTerm;
    private boolean electsAtOnce;

    Voting(
            RaftMember member,
            Loop loop,
            ShardLog log,
            Consensus.Owner owner,
            ElectionTimer elections,
            LeaderWatch watch,
            EarlierLeases leases) {
        this.member = member;
        this.loop = loop;
        this.log = log;
        this.owner = owner;
        this.elections = elections;
        this.watch = watch;
        this.leases = leases;
        startedMs = loop.nowMs();
    }

    void expectNoLeader() {
        electsAtOnce = true;
    }

    void receive(int from, RaftMessage message) {
        switch (message) {
            case PreVoteRequest request -> {
                LogPosition last = new LogPosition(request.getLastLogTerm(), request.getLastLogIndex());
                if (from == member.leader() && request.getTerm() > log.term()) {
                    watch.onLeaderSteppedDown();
                } else if (last.isBefore(log.last())) {
                    elections.onRivalBehind(from);
                }
                handleIfMayElect(request, last);
            }
            case VoteRequest request -> {
                noteIfHeir(from, request);
                LogPosition last = new LogPosition(request.getLastLogTerm(), request.getLastLogIndex());
                if (last.equals(log.last()) ? comesEarlier(from) : log.last().isBefore(last)) {
                    elections.onBetterRival(request.getTerm());
                }
                handleIfMayElect(request, last);
            }
            case EarlyVote vote -> {
                leases.onEarlyVote(vote.leaseLeftMs());
                receive(from, RaftCodec.voted(vote.from(), vote.term(), true));
            }
            case TriggerLeaderElectionRequest _ when !owner.counts(member.replicaId()) -> {}
            case TriggerLeaderElectionRequest request -> handleIfMayElect(request, log.last());
            case PreVoteResponse response when response.isGranted() && !mayStandWith(from) -> {}
            case VoteResponse response when response.isGranted() && !mayStandWith(from) -> {}
            // A higher term makes the library forget its leader and stand at once, even if that leader is healthy. So
            // pre-votes count only once this replica has given the leader up itself.
            case PreVoteResponse response
            when response.isGranted() -> {
                if (watch.loyalForMs() <= 0 && !elections.defersToCandidate()) {
                    handleIfMayElect(response, log.last());
                }
            }
            // The library ignores a higher term here, and two replicas could then refuse each other for ever.
            case PreVoteResponse response
            when response.getTerm() > log.term() + 1 ->
                member.handle(RaftCodec.vote(member.self(), response.getTerm(), LogPosition.EMPTY, false));
            case VoteResponse response
            when !response.isGranted() -> {
                elections.onVoteRefused(response.getTerm());
                member.handle(response);
            }
            default -> member.handle(message);
        }
    }

    /** A replica that has just started may have renewed a lease right before, so it lets that run out first. */
    private void handleIfMayElect(RaftMessage message, LogPosition candidate) {
        if ((electsAtOnce || loop.nowMs() - startedMs > HEARTBEAT_TIMEOUT_MS) && owner.isTrusted(candidate)) {
            member.handle(message);
        }
    }

    private boolean comesEarlier(int rival) {
        return owner.succession().indexOf(rival) < owner.succession().indexOf(member.replicaId());
    }

    private void noteIfHeir(int candidate, VoteRequest request) {
        if (!request.isSticky()) {
            heir = candidate;
            heirsTerm = request.getTerm();
        }
    }

    private void voteFor(int candidate, int term) {
        if (candidate != heir || term != heirsTerm) {
            leases.onVoting();
        }
    }

    private boolean mayStandWith(int voter) {
        return owner.counts(member.replicaId()) && owner.counts(voter);
    }

    /** Tells the followers by a pre-vote that none can grant. */
    void announceSteppingDown() {
        member.others()
                .forEach(other ->
                        member.transmit(other, RaftCodec.preVote(member.self(), log.term() + 1, LogPosition.EMPTY), 0));
    }

    void askForVotes() {
        member.others().forEach(other -> send(other, RaftCodec.vote(member.self(), log.term(), log.last(), true)));
    }

    void send(int to, RaftMessage message) {
        switch (message) {
            case PreVoteRequest _ when !elections.isMyTurn(owner.succession()) -> {}
            case PreVoteResponse response
            when response.isGranted() -> {
                elections.onPreVoteGranted(response.getTerm());
                member.transmitWhenDurable(to, response);
            }
            case VoteResponse response
            when response.isGranted() -> {
                long decidedMs = loop.nowMs();
                log.whenDurable(() -> elections.onVoteGranted(response.getTerm(), decidedMs));
                voteFor(to, response.getTerm());
                // Below that level, a follower votes within the timeout only for the leader whose lease it renewed.
                boolean isEarly = leases.leftMs() > 0 && owner.electsEarly();
                member.transmitWhenDurable(
                        to, isEarly ? new EarlyVote(member.self(), response.getTerm(), leases.leftMs()) : response);
            }
            case VoteRequest request -> {
                noteIfHeir(member.replicaId(), request);
                voteFor(member.replicaId(), request.getTerm());
                member.transmitWhenDurable(to, request);
            }
            default -> member.transmitWhenDurable(to, message);
        }
    }
}

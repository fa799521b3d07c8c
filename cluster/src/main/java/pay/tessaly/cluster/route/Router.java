package pay.tessaly.cluster.route;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.host.Bulkhead;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.host.Network;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;

/**
 * Calls a shard's leader from one reactor, and follows it when it changes. Every command is idempotent, so a call may be
 * sent again while an earlier copy is still about. Each call is answered exactly once, later, on the reactor.
 *
 * <p>Lateness alone never repeats a call, since that would add load to a shard because it has too much. A call is sent
 * again if the leader has changed, if a later one has overtaken it, or as its {@link Circuit}'s probe.
 */
public final class Router {
    /** The largest command or query. */
    public static final int MAX_CALL_BYTES = 8 << 20;

    /** Under the five seconds after which clients give up. */
    static final long DEADLINE_MS = 4000;

    private static final long OVERDUE_MS = 800;

    /** Longer than {@link #OVERDUE_MS}, so that a silent leader is noticed first. */
    private static final long WAIT_GRACE_MS = 900;

    private static final long SWEEP_MS = 20;

    /** How long a call may be {@link Answer.NotYet put off}. The rest of its deadline is for the commit. */
    private static final long MAX_PUT_OFF_MS = 2500;

    private static final long MAX_BOUNCE_PAUSE_MS = 250;

    /** After a connection has closed, either end may drop what it sends for less than this. */
    private static final long RECONNECT_MS = 500;

    /** An election takes less. After this long without a leader, calls are refused at once. */
    private static final long LEADERLESS_MS = 2000;

    /** With what else shares its packet, an answer stays below {@link Network#MAX_PACKET_BYTES}. */
    static final int MAX_ANSWER_BYTES = 24 << 20;

    private static final Answer CUT_OFF =
            Answer.unavailable("this node is cut off from most of the others; try another node");

    private static final int QUICK_REDIRECTS = 3;
    /** A front reactor has the clients of two cores. */
    private static final int MAX_CALLS = 100_000;

    /** A call names its reactor, and its {@link Way} in multiples of this. Up to 0.7, any multiple meant both cells. */
    private static final int WAY_UNIT = 1 << 8;

    private final int reactor;
    private final Loop loop;
    private final Tick tick;
    private final Relay relay;
    private final Ways ways;
    private final View view;
    private final Bulkhead bulkhead;
    private final OpenCalls calls = new OpenCalls();
    private final Int2ObjectOpenHashMap<Circuit> circuits = new Int2ObjectOpenHashMap<>();
    private final Map<Integer, Long> leaderlessSinceMs = new HashMap<>();
    private final Set<String> reconnecting = new HashSet<>();

    /** Starts anywhere, so that an answer meant for this node's last run matches no call of this one. */
    private long nextId;

    private Encoder scratch = new Encoder();
    private boolean sweeping;
    private boolean releasing;

    public Router(int reactor, Loop loop, MessageBatcher messageBatcher, Relay relay, View view) {
        this.reactor = reactor;
        this.loop = loop;
        tick = messageBatcher.tick();
        this.relay = relay;
        ways = new Ways(loop, view);
        this.view = view;
        bulkhead = new Bulkhead(loop);
        nextId = loop.random().nextLong(1L << 55);
    }

    /** The reactor's. Whoever calls a checkout or ledger shard gets the answer inside it. */
    public Bulkhead bulkhead() {
        return bulkhead;
    }

    Tick tick() {
        return tick;
    }

    /** Commits a command. The answer holds what applying it gave. */
    public void write(int shard, Encodable command, Consumer<Answer> reply) {
        admit(start(Message.Type.WRITE, shard, command, 0, reply));
    }

    /**
     * For a command that the shard may turn down now and carry out later. While another copy of it is about, such an
     * answer would be no promise, and becomes {@link Answer.Unknown}.
     */
    public void write(int shard, Encodable command, Predicate<Answer.Ok> turnedDown, Consumer<Answer> reply) {
        write(shard, command, turnedDown, () -> {}, reply);
    }

    /** @param ifPutOff runs once if the shard has the call {@link Answer.NotYet wait}, so that its time says nothing of the shard's load */
    public void write(
            int shard, Encodable command, Predicate<Answer.Ok> turnedDown, Runnable ifPutOff, Consumer<Answer> reply) {
        Call call = start(Message.Type.WRITE, shard, command, 0, reply);
        call.turnedDown = turnedDown;
        call.ifPutOff = ifPutOff;
        admit(call);
    }

    /** Asks a query that sees every write acknowledged before now. The shard may hold its answer for {@code holdMs}. */
    public void read(int shard, Encodable query, long holdMs, Consumer<Answer> reply) {
        admit(start(Message.Type.READ, shard, query, holdMs, reply));
    }

    /** Like {@link #read}, but the hold doesn't start again with a new leader: each copy's query is made for the time that is left.
     * It is given up soon after the hold's end, since its caller has an answer to fall back on. */
    public void await(int shard, LongFunction<Encodable> query, long holdMs, Consumer<Answer> reply) {
        Call call = start(Message.Type.READ, shard, query.apply(holdMs), holdMs, reply);
        call.shortened = query;
        admit(call);
    }

    /** Asks one replica, once. */
    public void fetch(int shard, String address, Encodable request, Consumer<Answer> reply) {
        send(start(Message.Type.FETCH, shard, request, 0, reply), address);
    }

    private Call start(Message.Type type, int shard, Encodable body, long holdMs, Consumer<Answer> reply) {
        Circuit circuit = circuitOf(shard);
        // The other answers may change the node's files or its membership, which no election would mend.
        Consumer<Answer> then =
                type == Message.Type.FETCH || shard == Shard.DIRECTORY_ID ? reply : bulkhead.around(reply);
        byte[] bytes = encode(body);
        Call call = new Call(nextId++, type, circuit, bytes, holdMs, loop.recentMs() + holdMs + DEADLINE_MS, then);
        calls.add(call);
        sweepLater();
        return call;
    }

    private byte[] encode(Encodable body) {
        body.write(scratch.clear());
        byte[] bytes = scratch.toBytes();
        if (bytes.length > MessageBatcher.MAX_SPARE_BYTES) {
            scratch = new Encoder();
        }
        return bytes;
    }

    private Circuit circuitOf(int shard) {
        Circuit circuit = circuits.get(shard);
        if (circuit == null) {
            circuit = new Circuit(shard, loop, view);
            circuits.put(shard, circuit);
        }
        return circuit;
    }

    private void admit(Call call) {
        // Held reads may take only half of the room, so that they can't keep payments out.
        if (calls.size() > (call.isHeld() ? MAX_CALLS / 2 : MAX_CALLS)) {
            giveUp(call, Answer.overloaded("too many requests are waiting at this node"));
        } else if (call.body.length > MAX_CALL_BYTES) {
            giveUp(call, Oversized.refuse("a request to a shard", call.body.length, MAX_CALL_BYTES));
        } else {
            route(call);
        }
    }

    /** Sends the call, unless it has to wait for a sweep. */
    private void route(Call call) {
        int replicaId = view.target(call.shard());
        if (isCutOffFromLeader(call)) {
            giveUp(call, CUT_OFF);
        } else if (replicaId == Shard.NO_REPLICA_ID) {
            if (loop.nowMs() - leaderlessSinceMs.computeIfAbsent(call.shard(), _ -> loop.nowMs()) > LEADERLESS_MS) {
                giveUp(call, noLeader(call));
            }
        } else if (!call.circuit.isOpen()) {
            send(call, replicaId);
        } else if (call.circuit.isProbeDue()) {
            probe(call);
        }
    }

    /** Waiting would only keep its client from another node. Heartbeats go on, since an answer to one shows that the cut has ended. */
    private boolean isCutOffFromLeader(Call call) {
        if (!view.contacts().isCutOff()
                || call.type == Message.Type.FETCH
                || (call.type == Message.Type.READ && call.shard() == Shard.DIRECTORY_ID)) {
            return false;
        }
        int leader = view.target(call.shard());
        if (leader == Shard.NO_REPLICA_ID) {
            return true;
        }
        String address = call.circuit.addressOf(leader);
        return relay.isOwn(address) ? !reachesQuorum(call.shard(), leader) : isSilent(address);
    }

    /** A leader whose commits have lately been slow stays in office for seconds without one. */
    private boolean reachesQuorum(int shardId, int ownReplicaId) {
        Placement placement = view.newest();
        Shard shard = placement.shard(shardId);
        long reached = shard.peers(ownReplicaId)
                .filter(peer -> !isSilent(placement.address(shardId, peer)))
                .count();
        return 1 + reached >= shard.majority();
    }

    private boolean isSilent(String address) {
        return view.contacts().isSilent(address, loop.recentMs());
    }

    private void probe(Call call) {
        if (call.isHeld() && call.circuit.mayBeHeld()) {
            // Only held reads are waiting, and no answer to them can be expected soon.
            release(call.circuit, call.circuit.probedReplicaId());
        } else {
            send(call, call.circuit.probeWith(call));
        }
    }

    private void send(Call call, int replicaId) {
        call.replicaId = replicaId;
        send(call, call.circuit.addressOf(replicaId));
    }

    private void send(Call call, String address) {
        Way way = mayRelay(call) && !relay.isOwn(address) ? ways.ofCall(call.shard(), call.body.length) : Way.STRAIGHT;
        call.sends++;
        call.undecided++;
        call.address = address;
        call.sentMs = loop.recentMs();
        long holdMs = call.holdLeftMs(call.sentMs);
        byte[] body = call.shortened != null && holdMs < call.holdMs ? encode(call.shortened.apply(holdMs)) : call.body;
        call.overdueAtMs = call.sentMs + holdMs + OVERDUE_MS;
        call.firstLaterId = nextId;
        call.answersSeen = call.circuit.answers();
        int caller = reactor + way.ordinal() * WAY_UNIT;
        Encodable message = out -> out.number(caller).number(call.id).raw(body, 0, body.length);
        relay.send(way, address, call.type, call.shard(), message);
    }

    /** What looks for a leader, or tells that this node is alive, must depend on no third node. The loss of a held read would be noticed late. */
    private static boolean mayRelay(Call call) {
        return call.sends == 0
                && call.type != Message.Type.FETCH
                && call.shard() != Shard.DIRECTORY_ID
                && !call.circuit.isOpen()
                && !call.isHeld()
                && call.body.length <= Relay.MAX_MESSAGE_BYTES;
    }

    /** Reads the start of a call's message, and gives the way to answer it. */
    public Consumer<Answer> replyTo(String address, Decoder message) {
        int caller = message.count();
        long id = message.number();
        Way way = Way.ALL.get(Math.min(caller / WAY_UNIT, Way.ALL.size() - 1));
        return given -> {
            Answer answer = given instanceof Answer.Ok(byte[] all) && all.length > MAX_ANSWER_BYTES
                    ? Oversized.refuse("a shard's answer", all.length, MAX_ANSWER_BYTES)
                    : given;
            boolean isLarge = answer instanceof Answer.Ok(byte[] bytes) && bytes.length > Relay.MAX_MESSAGE_BYTES;
            Encodable body = out -> answer.write(out.number(id));
            relay.send(isLarge ? Way.STRAIGHT : way, address, Message.Type.ANSWER, caller % WAY_UNIT, body);
        };
    }

    public void onAnswer(String from, Decoder message) {
        Call call = calls.get(message.number());
        if (call == null) {
            return;
        }
        Answer answer = Answer.read(message);
        noteContact(call, from, answer);
        switch (answer) {
            case Answer.Ok ok -> {
                onServed(call, from, true);
                calls.remove(call);
                try {
                    call.reply.accept(call.undecided > 1 && call.turnedDown.test(ok) ? new Answer.Unknown() : answer);
                } catch (MalformedException wrong) {
                    throw Malformed.tooLateToDrop("an answer", wrong);
                }
            }
            case Answer.Refused _ -> {
                onServed(call, from, false);
                call.undecided--;
                giveUp(call, answer);
            }
            case Answer.NotYet(String detail) -> {
                onServed(call, from, false);
                call.undecided--;
                putOff(call, detail);
            }
            case Answer.Moved(int shard) -> {
                call.undecided--;
                if (from.equals(call.address) && call.replicaId != Shard.NO_REPLICA_ID) {
                    onServed(call, from, false);
                    follow(call, shard);
                }
            }
            case Answer.Unknown _ -> call.replicaId = Shard.NO_REPLICA_ID;
            case Answer.NotLeader(int leaderReplicaId) -> {
                call.undecided--;
                if (from.equals(call.address) && call.replicaId != Shard.NO_REPLICA_ID) {
                    redirect(call, leaderReplicaId);
                }
            }
        }
    }

    /** A held read was asked long ago, and may still be answered when nothing leaves this node any more. */
    private void noteContact(Call call, String from, Answer answer) {
        if (!call.isHeld()) {
            view.contacts().onAnswer(from, loop.recentMs());
            if (call.shard() == Shard.DIRECTORY_ID && call.type != Message.Type.FETCH && answer instanceof Answer.Ok) {
                view.contacts().onDirectoryAnswer(loop.recentMs());
            }
        }
    }

    /** Like held reads, such calls may take only half of the room. */
    private void putOff(Call call, String why) {
        long waitedMs = loop.nowMs() - call.startMs();
        if (waitedMs >= MAX_PUT_OFF_MS || calls.size() > MAX_CALLS / 2) {
            giveUp(call, Answer.overloaded(why));
            return;
        }
        call.ifPutOff.run();
        call.ifPutOff = () -> {};
        call.replicaId = Shard.NO_REPLICA_ID;
        // If the pauses only grew, newer calls would take each place that comes free, and the oldest would be refused.
        long leftMs = MAX_PUT_OFF_MS - waitedMs;
        call.putOffUntilMs = loop.nowMs() + Math.min(SWEEP_MS + Math.min(waitedMs, leftMs) / 8, leftMs);
    }

    /** Takes a hint that the peer has died. */
    public void onConnectionClosed(String address) {
        circuits.values().forEach(circuit -> circuit.onConnectionClosed(address));
        if (calls.size() > 0 && reconnecting.add(address)) {
            loop.schedule(RECONNECT_MS, () -> resendWaits(address));
        }
    }

    /** Their answers may have been dropped, which nothing else would show before their holds end. */
    private void resendWaits(String address) {
        reconnecting.remove(address);
        for (Call call : calls.all()) {
            if (call.shortened != null && call.address.equals(address)) {
                call.replicaId = Shard.NO_REPLICA_ID;
            }
        }
    }

    /** A call that has nowhere else to go yet waits for the next sweep. */
    private void follow(Call call, int shard) {
        call.replicaId = Shard.NO_REPLICA_ID;
        if (shard > call.shard() && shard < view.newest().shards().size()) {
            call.circuit = circuitOf(shard);
            call.sends = 1;
            route(call);
        } else {
            // After a restart, thousands of calls wait like this for seconds. Sent at every sweep, they would take the
            // CPU from what they wait for.
            call.putOffUntilMs = loop.nowMs() + Math.min(SWEEP_MS * call.bounces * call.bounces, MAX_BOUNCE_PAUSE_MS);
            call.bounces++;
        }
    }

    private void onServed(Call call, String from, boolean carriedOut) {
        if (call.type != Message.Type.FETCH) {
            call.circuit.countAnswer(call, carriedOut);
            if (call.circuit.isOpen()) {
                release(call.circuit, view.replicaIdAt(call.shard(), from));
            }
        }
    }

    private void release(Circuit circuit, int leaderReplicaId) {
        circuit.close();
        view.guess(circuit.shard, leaderReplicaId);
        if (!releasing) {
            releasing = true;
            loop.execute(() -> {
                releasing = false;
                sweep();
            });
        }
    }

    private void redirect(Call call, int leaderReplicaId) {
        int tried = call.replicaId;
        Circuit circuit = call.circuit;
        call.replicaId = Shard.NO_REPLICA_ID;
        if (circuit.isOpen()) {
            if (circuit.onRedirect(call, leaderReplicaId)) {
                send(call, circuit.probedReplicaId());
            }
            return;
        }
        view.guess(call.shard(), leaderReplicaId == Shard.NO_REPLICA_ID ? circuit.after(tried) : leaderReplicaId);
        if (call.sends <= QUICK_REDIRECTS && view.target(call.shard()) != tried) {
            route(call);
        } else {
            circuit.openOnRedirect();
        }
    }

    private void sweepLater() {
        if (!sweeping) {
            sweeping = true;
            loop.schedule(SWEEP_MS, () -> {
                sweeping = false;
                sweep();
            });
        }
    }

    private void sweep() {
        long nowMs = loop.nowMs();
        leaderlessSinceMs.keySet().removeIf(shard -> view.target(shard) != Shard.NO_REPLICA_ID);
        Map<Circuit, Call> probes = new LinkedHashMap<>();
        for (Call call : calls.all()) {
            if (nowMs >= call.deadlineMs - (call.shortened == null ? 0 : DEADLINE_MS - WAIT_GRACE_MS)) {
                giveUp(call, noLeader(call));
            } else if (isCutOffFromLeader(call)) {
                giveUp(call, CUT_OFF);
            } else if (call.type != Message.Type.FETCH && nowMs >= call.putOffUntilMs) {
                if (!call.circuit.isOpen() || view.target(call.shard()) == Shard.NO_REPLICA_ID) {
                    resendIfDue(call, nowMs);
                } else if (!mayStillBeAnswered(call, nowMs)) {
                    probes.merge(call.circuit, call, Router::betterProbe);
                }
            }
        }
        probes.values().forEach(this::route);
        if (calls.size() > 0 || !leaderlessSinceMs.isEmpty()) {
            sweepLater();
        }
    }

    /** A second copy of a write would turn the refusal of either into an unknown outcome. */
    private boolean mayStillBeAnswered(Call call, long nowMs) {
        return call.type == Message.Type.WRITE
                && call.sends == 1
                && call.replicaId == view.target(call.shard())
                && view.isWitnessed(call.shard())
                && nowMs - call.sentMs < Circuit.PROBE_TIMEOUT_MS;
    }

    /** The newest has most time left, and has likely never been sent. One that is held would tell nothing by its silence. */
    private static Call betterProbe(Call older, Call newer) {
        return newer.isHeld() && !older.isHeld() ? older : newer;
    }

    private void resendIfDue(Call call, long nowMs) {
        Circuit circuit = call.circuit;
        long silentMs = nowMs - Math.max(call.sentMs, circuit.answeredMs());
        if (call.replicaId == Shard.NO_REPLICA_ID || call.replicaId != view.target(call.shard())) {
            route(call);
        } else if (nowMs >= call.overdueAtMs) {
            if (circuit.hasOvertaken(call)) {
                route(call);
            } else if (call.answersSeen != circuit.answers()) {
                call.answersSeen = circuit.answers();
                call.overdueAtMs = nowMs + Circuit.PROBE_TIMEOUT_MS;
            } else {
                circuit.openOnSilence(call.replicaId, OVERDUE_MS);
            }
        } else if (!call.isHeld() && silentMs >= circuit.patienceMs()) {
            circuit.openOnSilence(call.replicaId, silentMs);
        }
    }

    private void giveUp(Call call, Answer refusal) {
        calls.remove(call);
        Answer answer = call.type == Message.Type.WRITE && call.undecided > 0 ? new Answer.Unknown() : refusal;
        loop.execute(() -> call.reply.accept(answer));
    }

    private static Answer noLeader(Call call) {
        return Answer.unavailable("this node can't reach a leader of shard " + call.shard()
                + "; `tpay cluster status` says why, and what to do");
    }
}

package pay.tessaly.cluster.route;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;

/**
 * Calls a shard's leader from one lane, and follows it when it changes. Every command is idempotent, so a call may be
 * sent again while an earlier copy is still about. Each call is answered exactly once, later, on the lane.
 */
public final class Router {
    /** Under the five seconds after which clients give up. */
    private static final long DEADLINE_MS = 4000;

    private static final long RESEND_MS = 1000;

    /** For a slot that has just let a call time out. Its peers may name it as leader until they time out too. */
    private static final long SILENT_RESEND_MS = 250;

    private static final long SWEEP_MS = 20;

    /** An election takes less. After this long without a leader, calls are refused at once. */
    private static final long LEADERLESS_MS = 2000;

    private static final int QUICK_REDIRECTS = 3;
    private static final int MAX_CALLS = 50_000;

    private static final class Call {
        final long id;
        final Letter.Type type;
        final int shard;
        final byte[] body;
        final long holdMs;
        final long deadlineMs;
        final Consumer<Answer> reply;
        Predicate<Answer.Ok> turnedDown = _ -> false;
        int slot = Shard.NO_SLOT;
        long resendAtMs;
        int sends;

        /** Copies that weren't refused. While there is one, nobody can say that the call changed nothing. */
        int undecided;

        Call(long id, Letter.Type type, int shard, byte[] body, long holdMs, long nowMs, Consumer<Answer> reply) {
            this.id = id;
            this.type = type;
            this.shard = shard;
            this.body = body;
            this.holdMs = holdMs;
            this.deadlineMs = nowMs + holdMs + DEADLINE_MS;
            this.reply = reply;
        }
    }

    private record Silence(int slot, long untilMs) {}

    private final int lane;
    private final Loop loop;
    private final Mail mail;
    private final View view;
    private final Long2ObjectLinkedOpenHashMap<Call> calls = new Long2ObjectLinkedOpenHashMap<>();
    private final Map<Integer, Long> leaderlessSinceMs = new HashMap<>();
    private final Map<Integer, Silence> silences = new HashMap<>();

    /** Starts anywhere, so that an answer meant for this node's last run matches no call of this one. */
    private long nextId;

    private boolean sweeping;

    public Router(int lane, Loop loop, Mail mail, View view) {
        this.lane = lane;
        this.loop = loop;
        this.mail = mail;
        this.view = view;
        nextId = loop.random().nextLong(1L << 55);
    }

    /** Commits a command. The answer holds what applying it gave. */
    public void write(int shard, Encodable command, Consumer<Answer> reply) {
        route(start(Letter.Type.WRITE, shard, command, 0, reply));
    }

    /**
     * For a command that the shard may turn down now and carry out later. While another copy of it is about, such an
     * answer would be no promise, and becomes {@link Answer.Unknown}.
     */
    public void write(int shard, Encodable command, Predicate<Answer.Ok> turnedDown, Consumer<Answer> reply) {
        Call call = start(Letter.Type.WRITE, shard, command, 0, reply);
        call.turnedDown = turnedDown;
        route(call);
    }

    /** Asks a query that sees every write acknowledged before now. The shard may hold its answer for {@code holdMs}. */
    public void read(int shard, Encodable query, long holdMs, Consumer<Answer> reply) {
        route(start(Letter.Type.READ, shard, query, holdMs, reply));
    }

    /** Asks one replica, once. */
    public void fetch(int shard, String address, Encodable request, Consumer<Answer> reply) {
        send(start(Letter.Type.FETCH, shard, request, 0, reply), address);
    }

    private Call start(Letter.Type type, int shard, Encodable body, long holdMs, Consumer<Answer> reply) {
        Call call = new Call(nextId++, type, shard, body.toBytes(), holdMs, loop.nowMs(), reply);
        calls.put(call.id, call);
        sweepLater();
        return call;
    }

    private void route(Call call) {
        int slot = view.target(call.shard);
        // Held reads may take only half of the room, so that they can't keep payments out.
        if (call.sends == 0 && calls.size() > (call.holdMs > 0 ? MAX_CALLS / 2 : MAX_CALLS)) {
            giveUp(call, Answer.overloaded("too many requests are waiting at this node"));
        } else if (slot != Shard.NO_SLOT) {
            send(call, slot);
        } else if (loop.nowMs() - leaderlessSinceMs.computeIfAbsent(call.shard, _ -> loop.nowMs()) > LEADERLESS_MS) {
            giveUp(call, noLeader(call));
        }
    }

    private void send(Call call, int slot) {
        call.slot = slot;
        send(call, view.placement().address(call.shard, slot));
    }

    private void send(Call call, String address) {
        call.sends++;
        call.undecided++;
        Silence silence = silences.isEmpty() ? null : silences.get(call.shard);
        call.resendAtMs = loop.nowMs()
                + call.holdMs
                + (silence != null && silence.slot == call.slot ? SILENT_RESEND_MS : RESEND_MS);
        mail.send(
                address,
                call.type,
                call.shard,
                out -> out.number(lane).number(call.id).raw(call.body, 0, call.body.length));
    }

    /** Reads the start of a call's letter, and gives the way to answer it. */
    public Consumer<Answer> replyTo(String address, Decoder letter) {
        int callerLane = letter.count();
        long id = letter.number();
        return answer -> mail.send(address, Letter.Type.ANSWER, callerLane, out -> answer.write(out.number(id)));
    }

    public void onAnswer(Decoder letter) {
        Call call = calls.get(letter.number());
        if (call == null) {
            return;
        }
        Answer answer = Answer.read(letter);
        switch (answer) {
            case Answer.Ok ok -> {
                if (!silences.isEmpty()) {
                    silences.remove(call.shard);
                }
                calls.remove(call.id);
                try {
                    call.reply.accept(call.undecided > 1 && call.turnedDown.test(ok) ? new Answer.Unknown() : answer);
                } catch (MalformedException wrong) {
                    throw Malformed.tooLateToDrop("an answer", wrong);
                }
            }
            case Answer.Refused _ -> {
                call.undecided--;
                giveUp(call, answer);
            }
            case Answer.Unknown _ -> call.slot = Shard.NO_SLOT;
            case Answer.NotLeader(int leaderSlot) -> {
                call.undecided--;
                redirect(call, leaderSlot);
            }
        }
    }

    private void redirect(Call call, int leaderSlot) {
        int tried = call.slot;
        call.slot = Shard.NO_SLOT;
        view.guess(call.shard, leaderSlot == Shard.NO_SLOT ? (tried + 1) % Shard.SLOTS : leaderSlot);
        if (call.sends <= QUICK_REDIRECTS && view.target(call.shard) != tried) {
            route(call);
        }
    }

    private void sweepLater() {
        if (!sweeping) {
            sweeping = true;
            loop.schedule(SWEEP_MS, this::sweep);
        }
    }

    private void sweep() {
        sweeping = false;
        long nowMs = loop.nowMs();
        silences.values().removeIf(silence -> nowMs >= silence.untilMs);
        leaderlessSinceMs.keySet().removeIf(shard -> view.target(shard) != Shard.NO_SLOT);
        for (Call call : calls.values().toArray(new Call[0])) {
            if (nowMs >= call.deadlineMs) {
                giveUp(call, noLeader(call));
            } else if (call.type != Letter.Type.FETCH) {
                resendIfDue(call, nowMs);
            }
        }
        if (!calls.isEmpty() || !leaderlessSinceMs.isEmpty()) {
            sweepLater();
        }
    }

    private void resendIfDue(Call call, long nowMs) {
        if (call.slot == Shard.NO_SLOT || call.slot != view.target(call.shard)) {
            route(call);
        } else if (nowMs >= call.resendAtMs) {
            silences.putIfAbsent(call.shard, new Silence(call.slot, nowMs + RESEND_MS));
            view.guess(call.shard, (call.slot + 1) % Shard.SLOTS);
            route(call);
        }
    }

    private void giveUp(Call call, Answer refusal) {
        calls.remove(call.id);
        Answer answer = call.type == Letter.Type.WRITE && call.undecided > 0 ? new Answer.Unknown() : refusal;
        loop.execute(() -> call.reply.accept(answer));
    }

    private static Answer noLeader(Call call) {
        return Answer.unavailable("this node can't reach a leader of shard " + call.shard);
    }
}

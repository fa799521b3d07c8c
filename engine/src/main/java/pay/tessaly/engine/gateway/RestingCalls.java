package pay.tessaly.engine.gateway;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Text;
import pay.tessaly.cluster.host.Slices;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;

/**
 * Sends and times out the first copies of one leader's calls to one gateway. A busy node has tens of thousands under way, and a collection
 * pauses for as long as it takes to copy their objects. So a call to which nothing else has happened <b>rests</b>: it leaves the {@link
 * CallTable} and is only a row. Whatever concerns it <b>wakes</b> it first, as an {@link InFlightCall} again, so no rule looks at a row.
 *
 * <p>A copy is judged by the timeout as it is now, so one that left just before the gateway slowed gains from what has been learned since.
 */
final class RestingCalls implements Gateway.Listener {
    private static final long SWEEP_MS = 100;

    // The marks of rows.
    private static final byte SENT = 0;

    /** Its success would wait for its siblings': see {@link CaptureGatherer}. */
    private static final byte SENT_TO_GATHER = 1;

    /** Its success does so. */
    private static final byte GATHERED = 2;

    /** The call is awake, and its row only times its copy. */
    private static final byte AWAKE = 3;

    private final CallDispatcher dispatcher;
    private final CallTable table;
    private final GatewayScheduler scheduler;

    /** By {@link PackedCall#key}. Each has its copy's number, its ref's hash, its time, the call and the id of a gathered success. */
    private final CallRows rows = new CallRows();

    /** By their numbers, the copies under way whose calls are awake. One that has timed out has no row. */
    private final Int2ObjectOpenHashMap<InFlightCall> awake = new Int2ObjectOpenHashMap<>();

    private final Encoder contents = new Encoder();
    private int nextNumber;
    private boolean isSweepDue;

    RestingCalls(CallDispatcher dispatcher, CallTable table, GatewayScheduler scheduler) {
        this.dispatcher = dispatcher;
        this.table = table;
        this.scheduler = scheduler;
    }

    /** The caller must not keep the object, unless it {@linkplain InFlightCall#staysAwake stays awake}. */
    void sendFirstCopy(InFlightCall call, GatewayCall terms) {
        int number = nextNumber++;
        if (call.mayRest()) {
            table.remove(call);
            addRow(call, call.isGathered ? SENT_TO_GATHER : SENT, number);
        } else {
            awake.put(number, call);
            addRow(call, AWAKE, number);
        }
        sweepSoon();
        if (call.isShortOfTime) {
            dispatcher.loop().schedule(CallTimeouts.MIN_MS, () -> timeOutEarly(call.key, number));
        }
        long ticket = (long) call.key << Integer.SIZE | Integer.toUnsignedLong(number);
        Runnable endSpan = scheduler.meters().tracer().gatewayCall(terms.ref());
        Gateway.Listener listener = endSpan == null
                ? this
                : (same, answer) -> {
                    endSpan.run();
                    onAnswer(same, answer);
                };
        scheduler.gateway().send(terms, scheduler.firstCopies().add(call.kind), ticket, listener);
    }

    private void addRow(InFlightCall call, byte mark, int number) {
        contents.clear().fixed32(number).fixed32(call.hashCode()).fixed64(call.firstAskedMs());
        contents.bytes(call.packed);
        if (mark == GATHERED) {
            requireNonNull(call.success).write(contents);
        }
        rows.add(call.key, call.firstAskedMs(), mark, contents);
    }

    @Override
    public void onAnswer(long ticket, GatewayResult answer) {
        int key = (int) (ticket >> Integer.SIZE);
        int number = (int) ticket;
        int row = rowOf(key, number);
        boolean isInTime = row != CallRows.NONE;
        InFlightCall call = isInTime && rows.mark(row) != AWAKE ? unpack(key, row) : awake.remove(number);
        if (isInTime) {
            rows.remove(key, row);
        }
        scheduler.firstCopies().ended(isInTime);
        call.onFirstCopyEnded(answer, isInTime);
        if (call.isGathered && call.success != null && call.mayRest()) {
            table.remove(call);
            addRow(call, GATHERED, number);
        }
    }

    private int rowOf(int key, int number) {
        int row = rows.first(key);
        while (row != CallRows.NONE && rows.contents(row).fixed32() != number) {
            row = rows.next(row);
        }
        return row;
    }

    /** For a call that is awake. Its copy is listened to for as long as any other, so a slow answer still counts. */
    private void timeOutEarly(int key, int number) {
        int row = rowOf(key, number);
        if (row != CallRows.NONE) {
            rows.remove(key, row);
            scheduler.firstCopies().timedOut();
            awake.get(number).timeOut();
        }
    }

    private InFlightCall unpack(int key, int row) {
        Decoder in = rows.contents(row);
        in.fixed32();
        int hash = in.fixed32();
        long askedMs = in.fixed64();
        var call = InFlightCall.woken(dispatcher, scheduler, new PackedCall(key, hash, in.bytes()), askedMs);
        call.isGathered = rows.mark(row) != SENT;
        if (rows.mark(row) == GATHERED) {
            byte[] operation = in.bytes();
            call.restoreSuccess(new Text(operation, 0, operation.length));
        }
        table.put(call);
        return call;
    }

    private Decoder packedIn(int row) {
        Decoder in = rows.contents(row);
        in.take(2 * Integer.BYTES + Long.BYTES);
        return in.nested();
    }

    private boolean isNamedBy(int row, OperationRef ref) {
        return (int) rows.contents(row).fixed64() == ref.hashCode() && PackedCall.isNamedBy(packedIn(row), ref);
    }

    private boolean isSiblingOf(int row, InFlightCall call) {
        return rows.mark(row) != SENT && packedIn(row).slice().equals(call.ownerText());
    }

    /** Whether a sibling's success has yet to come. */
    boolean awaitsSiblingOf(InFlightCall call) {
        for (int row = rows.first(call.key); row != CallRows.NONE; row = rows.next(row)) {
            if (rows.mark(row) == SENT_TO_GATHER && isSiblingOf(row, call)) {
                return true;
            }
        }
        return false;
    }

    void wakeSiblingsOf(InFlightCall call) {
        wake(call.key, row -> isSiblingOf(row, call));
    }

    void wake(int key, OperationRef ref) {
        wake(key, row -> isNamedBy(row, ref));
    }

    void wakeAll(int key) {
        wake(key, _ -> true);
    }

    IntList keys() {
        return rows.keys();
    }

    private void wake(int key, IntPredicate isWanted) {
        int row = rows.first(key);
        while (row != CallRows.NONE) {
            row = rows.mark(row) != AWAKE && isWanted.test(row) ? wakeAt(key, row) : rows.next(row);
        }
    }

    /** Returns the next row. */
    private int wakeAt(int key, int row) {
        InFlightCall call = unpack(key, row);
        if (rows.mark(row) == GATHERED) {
            return rows.remove(key, row);
        }
        awake.put(rows.contents(row).fixed32(), call);
        rows.setMark(row, AWAKE);
        return rows.next(row);
    }

    private void sweepSoon() {
        if (!isSweepDue && !rows.isEmpty()) {
            isSweepDue = true;
            dispatcher.loop().schedule(SWEEP_MS, this::sweep);
        }
    }

    private void sweep() {
        long nowMs = dispatcher.loop().nowMs();
        long[] timeoutsMs = OperationRef.Kind.ALL.stream()
                .mapToLong(scheduler.timeouts()::timeoutMs)
                .toArray();
        CallRows.Ages timeouts = key -> timeoutsMs[PackedCall.kindOf(key).ordinal()];
        new Slices(dispatcher.loop())
                .forEach(
                        rows.keysOlderThan(timeouts, nowMs).iterator(),
                        (Integer key) -> timeOutOverdue(key, nowMs, timeouts.leastMs(key)),
                        () -> {
                            isSweepDue = false;
                            sweepSoon();
                        });
    }

    private void timeOutOverdue(int key, long nowMs, long timeoutMs) {
        List<InFlightCall> overdue = new ArrayList<>();
        wake(key, row -> rows.mark(row) != GATHERED && nowMs - askedMsIn(row) >= timeoutMs);
        long oldestMs = nowMs;
        int row = rows.first(key);
        while (row != CallRows.NONE) {
            if (rows.mark(row) == AWAKE && nowMs - askedMsIn(row) >= timeoutMs) {
                overdue.add(awake.get(rows.contents(row).fixed32()));
                row = rows.remove(key, row);
            } else {
                oldestMs = rows.mark(row) == GATHERED ? oldestMs : Math.min(oldestMs, askedMsIn(row));
                row = rows.next(row);
            }
        }
        rows.setTime(key, oldestMs);
        overdue.forEach(_ -> scheduler.firstCopies().timedOut());
        overdue.forEach(InFlightCall::timeOut);
    }

    private long askedMsIn(int row) {
        Decoder in = rows.contents(row);
        in.fixed64();
        return in.fixed64();
    }
}

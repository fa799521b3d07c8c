package pay.tessaly.engine.query;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.engine.gateway.CallDispatcher;
import pay.tessaly.engine.gateway.CallProgress;
import pay.tessaly.money.checkout.Refund;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Saga;

/**
 * A refund or payout that isn't final, and what its shard's leader is doing about it.
 *
 * @param ref that of its first attempt
 * @param calls empty for a refund that waits only for the ledger
 */
public record OpenTransfer(OperationRef ref, String currency, long amount, long createdAtMs, List<CallProgress> calls)
        implements Encodable {
    public static final Comparator<OpenTransfer> OLDEST_FIRST = Comparator.comparing(OpenTransfer::rank);

    public WaitRank rank() {
        return new WaitRank(createdAtMs, ref.kind().name() + ':' + ref.owner() + ':' + ref.part());
    }

    public static OpenTransfer of(Saga transfer, CallDispatcher dispatcher) {
        return of(transfer, progressOf(transfer, dispatcher));
    }

    public static OpenTransfer of(Saga transfer, List<CallProgress> calls) {
        return switch (transfer) {
            case Refund refund ->
                new OpenTransfer(
                        ref(OperationRef.Kind.REFUND, refund),
                        refund.currency(),
                        refund.split().amount(),
                        refund.createdAtMs(),
                        calls);
            case Payout payout ->
                new OpenTransfer(
                        ref(OperationRef.Kind.PAYOUT, payout),
                        payout.currency(),
                        payout.amount(),
                        payout.createdAtMs(),
                        calls);
            default -> throw new IllegalArgumentException("neither a refund nor a payout: " + transfer.key());
        };
    }

    /** Only a restored cluster has an open refund or payout that its dispatcher lacks. */
    private static List<CallProgress> progressOf(Saga transfer, CallDispatcher dispatcher) {
        List<CallProgress> calls = new ArrayList<>(dispatcher.progress(transfer));
        if (calls.isEmpty()) {
            transfer.forEachOpenCall(call -> calls.add(CallProgress.held(call.ref())));
        }
        return calls;
    }

    private static OperationRef ref(OperationRef.Kind kind, Saga saga) {
        return new OperationRef(kind, Saga.ownerOf(saga.key()), Saga.idOf(saga.key()), 1);
    }

    @Override
    public void write(Encoder out) {
        ref.write(out);
        out.text(currency).number(amount).number(createdAtMs).list(calls, CallProgress::write);
    }

    public static OpenTransfer read(Decoder in) {
        return new OpenTransfer(
                OperationRef.read(in), in.text(), in.number(), in.number(), in.list(CallProgress::read));
    }
}

package pay.tessaly.engine.gateway;

import java.util.Arrays;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;

/**
 * A gateway call as a row of bytes, on a page with those that opened just before and after it. A busy node has tens of thousands
 * open, and a collection pauses for as long as it takes to copy their objects.
 */
class PackedCall {
    /** Where a leader's next rows go. A page lives as long as any of its calls. */
    static final class Pages {
        private static final int PAGE_BYTES = 2048;

        private final Encoder row = new Encoder();
        private byte[] last = {};
        private int used;
    }

    final OperationRef.Kind kind;
    private final int hash;
    private byte[] page;
    private int from;
    private int to;

    PackedCall(GatewayCall call, Pages pages) {
        OperationRef ref = call.ref();
        kind = ref.kind();
        hash = ref.hashCode();
        Encoder row = pages.row.clear().text(ref.owner()).text(ref.part()).number(ref.attempt());
        call.writeTerms(row);
        if (pages.last.length - pages.used < row.size()) {
            pages.last = new byte[Math.max(Pages.PAGE_BYTES, row.size())];
            pages.used = 0;
        }
        page = pages.last;
        from = pages.used;
        to = from + row.size();
        pages.used = to;
        System.arraycopy(row.array(), 0, page, from, row.size());
    }

    /** For a call that may outlive the others on its page by far. */
    final void leavePage() {
        if (page.length > to - from) {
            page = Arrays.copyOfRange(page, from, to);
            from = 0;
            to = page.length;
        }
    }

    final String owner() {
        return row().text();
    }

    final OperationRef ref() {
        return readRef(row());
    }

    final GatewayCall call() {
        Decoder in = row();
        return GatewayCall.readTerms(readRef(in), in);
    }

    private OperationRef readRef(Decoder in) {
        return new OperationRef(kind, in.text(), in.text(), in.count());
    }

    final boolean isNamedBy(OperationRef ref) {
        Decoder in = row();
        return kind == ref.kind()
                && in.takeTextEquals(ref.owner())
                && in.takeTextEquals(ref.part())
                && in.count() == ref.attempt();
    }

    private Decoder row() {
        return new Decoder(page, from, to);
    }

    @Override
    public final boolean equals(Object other) {
        return this == other;
    }

    /** That of its ref, so that a set of calls has the same order in every run. */
    @Override
    public final int hashCode() {
        return hash;
    }
}

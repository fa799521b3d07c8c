package pay.tessaly.money.finance;

import java.util.ArrayDeque;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Verdict;

/**
 * The home shard's outbox: commands that every ledger shard must get, in order. An adjustment goes only to its seller's.
 * Each is committed with its cause, so no
 * crash can leave a run or a hold on only some shards.
 */
public final class Notices implements Encodable {
    /** Beyond this, only what ends a run or hold is added. */
    private static final int MAX_WAITING = 1000;

    private final ArrayDeque<FinanceCommand> waiting = new ArrayDeque<>();
    private long delivered;

    Notices() {}

    void add(FinanceCommand command) {
        waiting.add(command);
    }

    boolean isFull() {
        return waiting.size() >= MAX_WAITING;
    }

    /** Notices count from 1. Every shard has those up to this number. */
    public long delivered() {
        return delivered;
    }

    public long last() {
        return delivered + waiting.size();
    }

    /** @param number at least {@link #delivered()} */
    public List<FinanceCommand> after(long number) {
        return waiting.stream().skip(number - delivered).toList();
    }

    Reply delivered(long number) {
        if (number == delivered + 1) {
            waiting.remove();
            delivered++;
        }
        return Verdict.OK;
    }

    @Override
    public void write(Encoder out) {
        out.number(delivered).list(waiting, FinanceCommand::write);
    }

    void load(Decoder in) {
        delivered = in.number();
        waiting.addAll(in.list(FinanceCommand::read));
    }
}

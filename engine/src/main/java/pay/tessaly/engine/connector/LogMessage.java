package pay.tessaly.engine.connector;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.money.part.PartTag;

/** The commands and queries of the {@link TransactionLog}. */
public sealed interface LogMessage extends Encodable {
    /**
     * Names the account, and from when its transactions are the cluster's. It gives the account that the log then has.
     *
     * @param replaces whether another account's log is dropped, as only a sandbox may
     * @param opening the money that the account had by then, and the transactions that are part of it. It is empty below V0_8
     */
    record Begin(String account, long sinceS, boolean replaces, List<Transaction> opening) implements LogMessage {}

    /** What one reader has found between two times. Transactions that the log has are passed over. */
    record Append(String account, int reader, long fromS, long toS, List<Transaction> found) implements LogMessage {}

    /** A wrong date has taken this reader beyond the present, so it goes back. Since V0_8. */
    record Rewind(int reader, long toS) implements LogMessage {}

    /**
     * Asks for a {@link Rechecks recheck} that began at most this long ago. It gives how long ago that ended, or -1 until it has. Since V0_8.
     */
    record Recheck(long begunWithinMs) implements LogMessage {}

    /** Gives {@link TransactionLog.Rows}. */
    record Read(long afterSeq, int limit) implements LogMessage {}

    /**
     * Asks the leader to read the provider up to the present.
     *
     * @param isBusy whether money has just moved, so that more may follow
     */
    record Hint(boolean isBusy) implements LogMessage {}

    @Override
    default void write(Encoder out) {
        out.number(PartTag.TRANSACTIONS.number());
        switch (this) {
            case Begin(String account, long sinceS, boolean replaces, List<Transaction> opening) -> {
                out.number(opening.isEmpty() ? 0 : 6)
                        .text(account)
                        .number(sinceS)
                        .flag(replaces);
                if (!opening.isEmpty()) {
                    out.list(opening, Transaction::write);
                }
            }
            case Append(String account, int reader, long fromS, long toS, List<Transaction> found) ->
                out.number(1)
                        .text(account)
                        .number(reader)
                        .number(fromS)
                        .number(toS)
                        .list(found, Transaction::write);
            case Read(long afterSeq, int limit) ->
                out.number(2).number(afterSeq).number(limit);
            case Hint(boolean isBusy) -> out.number(3).flag(isBusy);
            case Rewind(int reader, long toS) -> out.number(4).number(reader).number(toS);
            case Recheck(long begunWithinMs) -> out.number(5).number(begunWithinMs);
        }
    }

    /** @param in what follows the part's tag */
    static LogMessage read(Decoder in) {
        int tag = in.count();
        return switch (tag) {
            case 0, 6 ->
                new Begin(in.text(), in.number(), in.flag(), tag == 0 ? List.of() : in.list(Transaction::read));
            case 1 -> new Append(in.text(), in.count(), in.number(), in.number(), in.list(Transaction::read));
            case 2 -> new Read(in.number(), in.count());
            case 3 -> new Hint(in.flag());
            case 4 -> new Rewind(in.count(), in.number());
            case 5 -> new Recheck(in.number());
            default -> throw MalformedException.unknown("message for the transaction log", tag);
        };
    }
}

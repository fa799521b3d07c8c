package pay.tessaly.money.pending;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.LongStream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.part.Part;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.part.Splitting;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;

/**
 * A ledger shard's releases that have yet to reach their checkouts' shards, which record their events. They are numbered from
 * 1 and queue in the history, so the state is two numbers however long a shard is down.
 */
public final class UntoldReleases implements Part {
    private final ShardHistory history;
    private boolean isInUse;
    private long last;
    private long toldUpTo;

    UntoldReleases(ShardHistory history) {
        this.history = history;
    }

    /** The only command: the releases up to this number have their events. */
    public static Encodable told(long upTo) {
        return PartTag.RELEASES.address(out -> out.number(upTo));
    }

    /** Before that level, a release's own record on the ledger shard is its event. */
    boolean isInUse() {
        return isInUse;
    }

    /** Returns its number. */
    long add(Funds released) {
        history.append(Stored.UNTOLD_RELEASE, key(++last), released);
        return last;
    }

    boolean isEmpty() {
        return toldUpTo == last;
    }

    public long toldUpTo() {
        return toldUpTo;
    }

    public List<Funds> after(long number, int limit) {
        return LongStream.rangeClosed(number + 1, Math.min(last, number + limit))
                .mapToObj(each ->
                        Funds.read(requireNonNull(history.find(key(each))).value()))
                .toList();
    }

    private static String key(long number) {
        return "!r:" + number;
    }

    @Override
    public PartTag tag() {
        return PartTag.RELEASES;
    }

    @Override
    public Reply apply(Decoder command, long nowMs, Effects effects) {
        toldUpTo = Math.clamp(command.number(), toldUpTo, last);
        return Verdict.OK;
    }

    @Override
    public void upgrade(FeatureLevel level) {
        isInUse = level.atLeast(tag().since());
    }

    @Override
    public void write(Encoder out) {
        out.number(last).number(toldUpTo);
    }

    @Override
    public void load(Decoder section) {
        last = section.number();
        toldUpTo = section.number();
    }

    @Override
    public Splitting splitting() {
        return Splitting.NEVER;
    }
}

package pay.tessaly.backoffice.reconcile;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.reconcile.Sums;

/**
 * How one shard's reconciliation stands.
 *
 * @param lagMs the age of the oldest thing that it may not have looked at, or {@link #UNKNOWN}
 * @param restsAt if it has nothing in flight or uncommitted, the end of its history; otherwise {@link #UNKNOWN}
 * @param besideFeeds for each gateway, what the shard's late failures and resolved rows add to its balance. It is empty below V0_4
 */
public record ShardStatus(
        Sums atGateway,
        Sums inLedger,
        long matched,
        int waiting,
        int openBreaks,
        long lagMs,
        long restsAt,
        List<Feed> feeds,
        List<Sums> besideFeeds)
        implements Encodable {
    public static final long UNKNOWN = -1;

    public record Feed(long position, String problem) {}

    @Override
    public void write(Encoder out) {
        atGateway.write(out);
        inLedger.write(out);
        out.number(matched).number(waiting).number(openBreaks).number(lagMs).number(restsAt);
        out.list(feeds, (feed, to) -> to.number(feed.position).text(feed.problem));
        if (!besideFeeds.isEmpty()) {
            out.list(besideFeeds, Sums::write);
        }
    }

    public static ShardStatus read(Decoder in) {
        return new ShardStatus(
                Sums.read(in),
                Sums.read(in),
                in.number(),
                in.count(),
                in.count(),
                in.number(),
                in.number(),
                in.list(from -> new Feed(from.number(), from.text())),
                in.remaining() > 0 ? in.list(Sums::read) : List.of());
    }
}

package pay.tessaly.money.journal;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.GatewayNumber;

/**
 * One ledger shard's slice of the clearing account at each of several gateways, less the payouts that are on their way. It
 * chooses a payout's gateway, and decides nothing else. It also keeps each gateway's account as posted. With one gateway it stays empty.
 */
public final class GatewayFunds implements Encodable {
    private static final int RECORDS_PER_STEP = 2000;

    /** Each is a read of the history. A refund, or a release of pending funds, often comes after the sale. */
    private static final int ENTRIES_TO_LOOK_BACK = 8;

    private final ShardHistory history;
    private final Map<String, long[]> byCurrency = new TreeMap<>();

    private final Map<String, List<Totals>> posted = new TreeMap<>();

    /** How many an owner's hash chooses among. It is 0 until counting begins. From then on each entry counts as it is posted. */
    private int gateways;

    /** The entries between these two positions were posted before that, and have yet to be counted. */
    private long oldFrom;

    private long oldEnd;

    GatewayFunds(ShardHistory history) {
        this.history = history;
    }

    public boolean hasCountedAll() {
        return gateways > 0 && oldFrom >= oldEnd;
    }

    /** Counts some more of the entries from before the first such call. */
    public void countOld(int gatewayCount) {
        if (gateways == 0) {
            gateways = gatewayCount;
            oldEnd = history.end();
        }
        int[] left = {RECORDS_PER_STEP};
        EntryScan scan = new EntryScan(history);
        history.scan(oldFrom, item -> {
            if (item.position() < oldEnd && EntryRecord.isEntry(item)) {
                count(scan.read(item).entry());
            }
            oldFrom = item.next();
            return --left[0] > 0 && oldFrom < oldEnd;
        });
        if (left[0] > 0) {
            oldFrom = oldEnd;
        }
    }

    void count(Entry entry) {
        long change = gateways == 0 ? 0 : -entry.changeOf(Account.CLEARING);
        if (change != 0) {
            placeOf(entry, gateways).ifPresent(known -> add(entry.currency(), known, change));
            int place = placeOf(entry, gateways).orElse(0);
            List<Totals> accounts = posted.computeIfAbsent(entry.currency(), _ -> new ArrayList<>());
            while (accounts.size() <= place) {
                accounts.add(Totals.ofAllAccounts());
            }
            accounts.get(place).post(entry);
        }
    }

    /** Empty for a fee, bank transfer or break that names neither its gateway nor an owner. */
    public static OptionalInt placeOf(Entry entry, int gateways) {
        GatewayNumber gateway = entry.origin().gateway();
        String owner = entry.checkout().isEmpty() ? entry.seller() : entry.checkout();
        return owner.isEmpty() && !gateway.isRecorded()
                ? OptionalInt.empty()
                : OptionalInt.of(gateway.place(owner, gateways));
    }

    /** A payout sets its amount aside when it begins, and the opposite when it ends. */
    public void setAside(GatewayNumber gateway, String currency, long amount) {
        if (gateway.isRecorded()) {
            add(currency, gateway.number() - 1, -amount);
        }
    }

    private void add(String currency, int place, long amount) {
        long[] known = byCurrency.getOrDefault(currency, new long[0]);
        long[] held = place < known.length ? known : Arrays.copyOf(known, place + 1);
        held[place] += amount;
        byCurrency.put(currency, held);
    }

    public Holdings in(String currency) {
        long[] held = byCurrency.get(currency);
        return held == null
                ? Holdings.NONE
                : new Holdings(Arrays.stream(held).boxed().toList());
    }

    /** Gives whether all is counted, and then the totals of each gateway's entries, by its place. */
    public Encodable postedIn(String currency) {
        return out -> out.flag(hasCountedAll()).list(posted.getOrDefault(currency, List.of()), Totals::write);
    }

    GatewayChoice choice(SellerAccounts seller, long amount, Holdings elsewhere) {
        Entry sale = latestSale(seller);
        int home = sale == null ? -1 : placeOf(sale, Math.max(1, gateways)).orElse(-1);
        return new GatewayChoice(in(seller.currency()), elsewhere, home, amount);
    }

    private @Nullable Entry latestSale(SellerAccounts seller) {
        long position = seller.lastPosition();
        for (long left = Math.min(seller.entries(), ENTRIES_TO_LOOK_BACK); left > 0; left--) {
            PostedEntry posted = PlacedEntry.at(history, position).posted();
            if (posted.entry().kind() == EntryKind.SALE) {
                return posted.entry();
            }
            position -= posted.backBytes();
        }
        return null;
    }

    @Override
    public void write(Encoder out) {
        out.number(gateways).number(oldFrom).number(oldEnd);
        out.list(byCurrency.keySet(), (currency, to) -> in(currency).write(to.text(currency)));
        out.list(posted.entrySet(), (each, to) -> to.text(each.getKey()).list(each.getValue(), Totals::write));
    }

    public void load(Decoder in) {
        gateways = in.count();
        oldFrom = in.number();
        oldEnd = in.number();
        for (int left = in.count(); left > 0; left--) {
            byCurrency.put(
                    in.text(),
                    Holdings.read(in).byPlace().stream()
                            .mapToLong(Long::longValue)
                            .toArray());
        }
        for (int left = in.count(); left > 0; left--) {
            posted.put(
                    in.text(),
                    new ArrayList<>(in.list(from -> Totals.ofAllAccounts().load(from))));
        }
    }
}

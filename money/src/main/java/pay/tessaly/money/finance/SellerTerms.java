package pay.tessaly.money.finance;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * What the platform has decided about one seller's risk.
 *
 * @param reserveBps the share of each sale's proceeds that is held, in hundredths of a percent
 * @param reserveMs how long it is held. With 0 there is no reserve, and whatever is in it is released
 * @param keep by currency, what payouts leave in the payable balance
 * @param group the runs that pay this seller name it. It is empty for those that name none
 */
public record SellerTerms(
        int reserveBps, long reserveMs, SortedMap<String, Long> keep, String group, boolean blocksInDebt)
        implements Encodable {
    public static final int WHOLE_BPS = 10_000;
    public static final SellerTerms NONE = new SellerTerms(0, 0, Collections.emptySortedMap(), "", false);

    public long keepIn(String currency) {
        return keep.getOrDefault(currency, 0L);
    }

    /** A reserve's share of proceeds. */
    static long share(long proceeds, int bps) {
        return Math.max(0, proceeds) * bps / WHOLE_BPS;
    }

    @Override
    public void write(Encoder out) {
        out.number(reserveBps)
                .number(reserveMs)
                .list(keep.entrySet(), (each, to) -> to.text(each.getKey()).number(each.getValue()));
        out.text(group).flag(blocksInDebt);
    }

    static SellerTerms read(Decoder in) {
        int reserveBps = in.count();
        long reserveMs = in.number();
        SortedMap<String, Long> keep = new TreeMap<>();
        for (int left = in.count(); left > 0; left--) {
            keep.put(in.text(), in.number());
        }
        return new SellerTerms(reserveBps, reserveMs, keep, in.text(), in.flag());
    }
}

package pay.tessaly.money.finance;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.Stored;

/**
 * What one reserve didn't get because a debt was repaid first. If the debit that made the debt is undone, the reserve gets it after all.
 * Since V0_8.
 */
record ForgoneShares(ShardHistory history, String seller, String currency) {
    /** @param open the part that hasn't been made up for */
    private record Sums(long total, long open) {}

    /** It only rises, so it dates a debit among the shares. */
    long total() {
        return sums().total;
    }

    void add(long amount) {
        if (amount > 0) {
            Sums sums = sums();
            save(new Sums(sums.total + amount, sums.open + amount));
        }
    }

    /** Takes up to {@code most} of what was forgone after the {@link #total} was {@code since}. */
    long take(long since, long most) {
        Sums sums = sums();
        long amount = Math.max(0, Math.min(most, Math.min(sums.open, sums.total - since)));
        if (amount > 0) {
            save(new Sums(sums.total, sums.open - amount));
        }
        return amount;
    }

    private Sums sums() {
        ShardHistory.Item item = history.find(key());
        Decoder in = item == null ? null : item.value();
        return in == null ? new Sums(0, 0) : new Sums(in.number(), in.number());
    }

    private void save(Sums sums) {
        history.append(
                Stored.FORGONE_SHARES, key(), out -> out.number(sums.total).number(sums.open));
    }

    private String key() {
        return "^forgone:" + currency + ':' + seller;
    }
}

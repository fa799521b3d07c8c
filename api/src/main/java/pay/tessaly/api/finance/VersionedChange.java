package pay.tessaly.api.finance;

import pay.tessaly.api.Allowance;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.money.saga.Verdict;

/**
 * A change of a seller's destination or settings, which names the version that it replaces. One that names a version which has yet to
 * come is refused even if it changes nothing, since its repeat could then undo a later change.
 *
 * @param ifOther the refusal of another version
 */
record VersionedChange(Exchange exchange, Shard shard, long ifVersion, Verdict ifOther) {
    /** @param version the present one, or 0 if nothing is set */
    void make(long version, boolean isUnchanged, Runnable show, Runnable write) {
        if (isUnchanged && ifVersion <= version) {
            show.run();
        } else if (ifVersion == version) {
            new Allowance(exchange, shard).checkReplacing(version + 1, "", 0, write);
        } else {
            throw Problem.of(ifOther);
        }
    }
}

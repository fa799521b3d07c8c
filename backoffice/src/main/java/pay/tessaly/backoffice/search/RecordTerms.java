package pay.tessaly.backoffice.search;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.checkout.Refund;

/** The hashes of the terms of some records in a row. Any thread can work them out. */
final class RecordTerms {
    /** Each record's, and then where the last one ends. */
    private final long[] positions;
    /** Where each record's hashes start, and then their number. */
    private final int[] firstHashes;
    /** When each was made if it is a refund, or else 0. */
    private final long[] refundMs;

    private final LongArrayList hashes = new LongArrayList();

    RecordTerms(List<ShardHistory.Item> records) {
        positions = new long[records.size() + 1];
        firstHashes = new int[records.size() + 1];
        refundMs = new long[records.size()];
        for (int record = 0; record < records.size(); record++) {
            ShardHistory.Item item = records.get(record);
            Encodable subject = Term.subjectOf(item);
            if (subject != null) {
                Term.forEachOf(subject, (field, text) -> hashes.add(Term.hash(field, text)));
            }
            refundMs[record] = subject instanceof Refund refund ? refund.createdAtMs() : 0;
            positions[record] = item.position();
            positions[record + 1] = item.next();
            firstHashes[record + 1] = hashes.size();
        }
    }

    int count() {
        return refundMs.length;
    }

    long position(int record) {
        return positions[record];
    }

    /** Makes the stretch reach over this record. Returns how many postings that adds. */
    int addTo(Postings stretch, int record) {
        for (int hash = firstHashes[record]; hash < firstHashes[record + 1]; hash++) {
            stretch.add(hashes.getLong(hash), positions[record]);
        }
        stretch.latestRefundMs = Math.max(stretch.latestRefundMs, refundMs[record]);
        stretch.end = positions[record + 1];
        return firstHashes[record + 1] - firstHashes[record];
    }
}

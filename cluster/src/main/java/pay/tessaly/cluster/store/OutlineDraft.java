package pay.tessaly.cluster.store;

import com.github.luben.zstd.Zstd;
import java.util.function.Predicate;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.Invariant;
import pay.tessaly.base.ShardHistory;

/** Makes the file of an {@link Outline}, from records that come in their order. */
final class OutlineDraft {
    /** How much history a page stands for, which is also the least that is fetched. */
    private static final int PAGE_BYTES = 32 << 10;

    /** As much as a read of a sealed segment expands. */
    private static final int LISTING_BYTES = SegmentDraft.BLOCK_BYTES;

    private final Outline.Form form;
    private final Encoder table = new Encoder();
    private final Encoder listings = new Encoder();
    private final Encoder listing = new Encoder();
    private long pageFrom;
    private long listedUpTo;

    /** @param folder the shard's, so that no other shard's file passes for this one */
    OutlineDraft(String folder, Outline.Form form, long digest, long from) {
        this.form = form;
        table.text(folder);
        if (form != Outline.Form.OLD) {
            table.choice(form).fixed64(digest);
        }
        table.number(from);
        pageFrom = from;
        listedUpTo = from;
    }

    /** Takes all of a segment's records. */
    OutlineDraft addAll(byte[] records, Predicate<ShardHistory.Item> leaves) {
        long from = pageFrom;
        Records in = new Records(records, from);
        for (ShardHistory.Item item = in.next(); item != null; item = in.next()) {
            add(item, leaves);
            int historyBytes = (int) (item.next() - pageFrom);
            boolean isLast = item.next() == from + records.length;
            if (historyBytes >= PAGE_BYTES || isLast) {
                endPage(item.next(), Outline.checksumOf(records, (int) (pageFrom - from), historyBytes), isLast);
            }
        }
        Invariant.check(pageFrom == from + records.length, "a segment has whole records");
        return this;
    }

    void add(ShardHistory.Item item, Predicate<ShardHistory.Item> leaves) {
        boolean stays = item.local() != null && !leaves.test(item.fork());
        if (form == Outline.Form.BARE) {
            if (!stays) {
                return;
            }
            listing.number(item.position() - listedUpTo);
        }
        listing.number(item.next() - item.position())
                .number(item.kind())
                .text(item.key())
                .flag(stays);
        if (stays) {
            listing.nested(item.value()::copyRest);
        }
        listedUpTo = item.next();
    }

    void endPage(long to, int checksum, boolean isLast) {
        int offset = listings.size();
        if (listing.size() >= (isLast || form == Outline.Form.OLD ? 1 : LISTING_BYTES)) {
            Encoder packed =
                    new Encoder().bytes(Zstd.compress(listing.toBytes())).number(listing.size());
            listings.checked(packed, (int) pageFrom);
            listing.clear();
            listedUpTo = to;
        }
        table.number(to - pageFrom).fixed32(checksum).number(listings.size() - offset);
        pageFrom = to;
    }

    byte[] finish() {
        Encoder file = Format.OUTLINE
                .header(form == Outline.Form.OLD ? FeatureLevel.V0_5 : FeatureLevel.V0_7)
                .checked(table);
        Invariant.check(file.size() <= Outline.TABLE_BYTES, "a segment has few pages");
        return file.raw(listings).toBytes();
    }
}

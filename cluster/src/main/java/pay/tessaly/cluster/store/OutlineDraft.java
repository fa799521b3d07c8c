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

    private final Outline.Form form;
    private final Encoder table = new Encoder();
    private final Encoder pages = new Encoder();
    private final Encoder page = new Encoder();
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
            if (historyBytes >= PAGE_BYTES || item.next() == from + records.length) {
                endPage(item.next(), Outline.checksumOf(records, (int) (pageFrom - from), historyBytes));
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
            page.number(item.position() - listedUpTo);
        }
        page.number(item.next() - item.position())
                .number(item.kind())
                .text(item.key())
                .flag(stays);
        if (stays) {
            page.nested(item.value()::copyRest);
        }
        listedUpTo = item.next();
    }

    void endPage(long to, int checksum) {
        int offset = pages.size();
        if (page.size() > 0) {
            pages.checked(new Encoder().bytes(Zstd.compress(page.toBytes())).number(page.size()), (int) pageFrom);
        }
        table.number(to - pageFrom).fixed32(checksum).number(pages.size() - offset);
        pageFrom = to;
        listedUpTo = to;
        page.clear();
    }

    byte[] finish() {
        Encoder file = Format.OUTLINE
                .header(form == Outline.Form.OLD ? FeatureLevel.V0_5 : FeatureLevel.V0_7)
                .checked(table);
        Invariant.check(file.size() <= Outline.TABLE_BYTES, "a segment has few pages");
        return file.raw(pages).toBytes();
    }
}

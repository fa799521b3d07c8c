package pay.tessaly.api.finance;

import static pay.tessaly.api.finance.Csv.text;

import pay.tessaly.api.Views;
import pay.tessaly.engine.json.Json;
import pay.tessaly.money.journal.Adjustment;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.Party;
import pay.tessaly.money.journal.PostedEntry;

/** Entries as CSV, with a row for each posting. */
final class JournalCsv {
    static final String COLUMNS =
            "posted_at,entry,kind,seller,checkout,reference,gateway_operation,currency,account,debit,credit,reason,key\r\n";

    private JournalCsv() {}

    static void append(int ledgerShard, long position, PostedEntry posted, boolean majorUnits, StringBuilder csv) {
        Entry entry = posted.entry();
        String shared = String.join(
                ",",
                Json.time(posted.postedAtMs()),
                Views.entryId(ledgerShard, position),
                Json.name(entry.kind()),
                text(Party.isSeller(entry.seller()) ? entry.seller() : ""),
                text(entry.checkout()),
                text(entry.transfer()),
                text(entry.operation()),
                entry.currency());
        Adjustment adjustment = entry.adjustment();
        String note = adjustment == null ? "," : text(adjustment.reason()) + ',' + text(adjustment.keyName());
        int decimals = Csv.decimals(entry.currency(), majorUnits);
        for (Entry.Posting posting : entry.postings()) {
            csv.append(String.join(
                            ",",
                            shared,
                            posting.accountName(),
                            Csv.amount(posting.debit(), decimals),
                            Csv.amount(posting.credit(), decimals),
                            note))
                    .append("\r\n");
        }
    }
}

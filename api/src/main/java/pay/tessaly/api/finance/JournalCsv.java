package pay.tessaly.api.finance;

import static pay.tessaly.api.finance.Csv.text;

import pay.tessaly.api.Views;
import pay.tessaly.engine.json.Json;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.PostedEntry;

/** Entries as CSV, with a row for each posting. */
final class JournalCsv {
    static final String COLUMNS =
            "posted_at,entry,kind,seller,checkout,reference,gateway_operation,currency,account,debit,credit\r\n";

    private JournalCsv() {}

    static void append(int ledgerShard, long position, PostedEntry posted, StringBuilder csv) {
        Entry entry = posted.entry();
        String shared = String.join(
                ",",
                Json.time(posted.postedAtMs()),
                Views.entryId(ledgerShard, position),
                Json.name(entry.kind()),
                text(entry.seller()),
                text(entry.checkout()),
                text(entry.transfer()),
                text(entry.operation()),
                entry.currency());
        for (Entry.Posting posting : entry.postings()) {
            csv.append(String.join(
                            ",",
                            shared,
                            posting.account().nameFor(entry.seller()),
                            Long.toString(posting.debit()),
                            Long.toString(posting.credit())))
                    .append("\r\n");
        }
    }
}

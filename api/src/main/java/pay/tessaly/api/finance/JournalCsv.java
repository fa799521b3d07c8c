package pay.tessaly.api.finance;

import static pay.tessaly.api.finance.Csv.text;

import pay.tessaly.api.GatewayJson;
import pay.tessaly.api.Views;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.json.Json;
import pay.tessaly.money.journal.Adjustment;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.Party;
import pay.tessaly.money.journal.PostedEntry;
import pay.tessaly.money.saga.Requester;

/** Entries as CSV, with a row for each posting. */
final class JournalCsv {
    static final String COLUMNS =
            "posted_at,entry,kind,seller,checkout,reference,gateway_operation,currency,account,debit,credit,reason,key,actor,gateway\r\n";

    private JournalCsv() {}

    static void append(
            int ledgerShard,
            long position,
            PostedEntry posted,
            boolean majorUnits,
            GatewayRoster roster,
            StringBuilder csv) {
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
        Requester asker = entry.origin().requester();
        String note = String.join(
                ",",
                text(adjustment == null ? "" : adjustment.reason()),
                text(adjustment == null ? asker.key() : adjustment.keyName()),
                text(asker.actor()),
                text(GatewayJson.nameOf(entry, roster)));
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

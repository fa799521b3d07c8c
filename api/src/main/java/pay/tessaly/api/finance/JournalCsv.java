package pay.tessaly.api.finance;

import static pay.tessaly.api.finance.Csv.text;

import pay.tessaly.api.GatewayJson;
import pay.tessaly.api.Views;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.json.Json;
import pay.tessaly.money.journal.Adjustment;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.Party;
import pay.tessaly.money.journal.PostedEntry;
import pay.tessaly.money.saga.Requester;

/** Entries as CSV, with a row for each posting. */
final class JournalCsv {
    private static final String COLUMNS =
            "posted_at,entry,kind,seller,checkout,reference,gateway_operation,currency,account,debit,credit,reason,key,actor,gateway";

    private JournalCsv() {}

    /** While a node of an earlier release may serve other pages of the same file, it has no column for the approver. */
    static String columns(Placement placement) {
        return COLUMNS + (namesApprover(placement) ? ",approved_by" : "") + "\r\n";
    }

    private static boolean namesApprover(Placement placement) {
        return placement.featureLevel().atLeast(FeatureLevel.V0_7);
    }

    static void append(
            int ledgerShard,
            long position,
            PostedEntry posted,
            boolean majorUnits,
            GatewayRoster roster,
            Placement placement,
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
                        text(GatewayJson.nameOf(entry, roster)))
                + (namesApprover(placement) ? "," + text(asker.approver()) : "");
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

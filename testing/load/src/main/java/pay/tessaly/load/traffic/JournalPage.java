package pay.tessaly.load.traffic;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.load.history.JournalEntry;
import pay.tessaly.load.history.JournalEntry.Posting;
import pay.tessaly.load.history.RunClock;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** One answer of the journal export. */
record JournalPage(List<JournalEntry> entries, String next, boolean more) {
    static JournalPage parse(byte[] body, Timestamps timestamps) {
        List<JournalEntry> entries = new ArrayList<>();
        String next = "";
        boolean more = true;
        try (JsonParser parser = Json.MAPPER.createParser(body)) {
            Json.expect(parser.nextToken(), JsonToken.START_OBJECT);
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                parser.nextToken();
                switch (name) {
                    case "entries" -> {
                        while (parser.nextToken() == JsonToken.START_OBJECT) {
                            entries.add(entry(parser, timestamps));
                        }
                    }
                    case "next" -> next = parser.getString();
                    case "more" -> more = parser.getBooleanValue();
                    default -> parser.skipChildren();
                }
            }
        }
        if (next.isEmpty()) {
            throw new IllegalArgumentException("it has no cursor");
        }
        return new JournalPage(entries, next, more);
    }

    private static JournalEntry entry(JsonParser parser, Timestamps timestamps) {
        String id = "";
        String kind = "";
        String currency = "";
        String seller = "";
        String checkout = "";
        String payout = "";
        String refund = "";
        String operation = "";
        long postedUs = RunClock.NEVER;
        List<Posting> postings = new ArrayList<>();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            if (parser.nextToken() == JsonToken.VALUE_NULL) {
                continue;
            }
            switch (name) {
                case "id" -> id = parser.getString();
                case "kind" -> kind = parser.getString();
                case "currency" -> currency = parser.getString();
                case "seller", "platform" -> seller = parser.getString();
                case "checkout" -> checkout = parser.getString();
                case "payout" -> payout = parser.getString();
                case "refund" -> refund = parser.getString();
                case "gateway_operation" -> operation = parser.getString();
                case "posted_at" -> postedUs = timestamps.parseUs(parser.getString());
                case "postings" -> {
                    while (parser.nextToken() == JsonToken.START_OBJECT) {
                        postings.add(posting(parser));
                    }
                }
                default -> parser.skipChildren();
            }
        }
        if (id.isEmpty() || postedUs == RunClock.NEVER) {
            throw new IllegalArgumentException("an entry lacks its id or posted_at");
        }
        return new JournalEntry(id, kind, currency, postedUs, seller, checkout, payout, refund, operation, postings);
    }

    private static Posting posting(JsonParser parser) {
        String account = "";
        long debit = 0;
        long credit = 0;
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            parser.nextToken();
            switch (name) {
                case "account" -> account = parser.getString();
                case "debit" -> debit = Json.whole(parser);
                case "credit" -> credit = Json.whole(parser);
                default -> parser.skipChildren();
            }
        }
        return new Posting(account, debit, credit);
    }
}

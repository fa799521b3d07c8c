package pay.tessaly.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.money.journal.Funding;
import pay.tessaly.money.journal.Party;

/** Whose a leg is, and what pays it beside the card, in requests and answers. */
public final class FundingJson {
    public static final String FUNDING = "funding";
    public static final String PLATFORM = "platform";

    private static final Set<String> SHARE_FIELDS = Set.of("source", "amount");

    private FundingJson() {}

    /** The {@link Party} that {@code seller} or {@code platform} names. */
    public static String party(Fields fields) {
        if (!fields.has(PLATFORM)) {
            return fields.id("seller");
        }
        if (fields.has("seller")) {
            throw fields.invalid(
                    PLATFORM, "can't be given with seller, since a leg is either a seller's or the platform's");
        }
        return Party.platform(fields.id(PLATFORM));
    }

    /** Nothing is written for an empty one. */
    public static JsonBuffer party(String party, JsonBuffer json) {
        return party.isEmpty()
                ? json
                : json.writeStringProperty(Party.isPlatform(party) ? PLATFORM : "seller", Party.nameOf(party));
    }

    public static Funding read(Fields leg, long gross) {
        if (!leg.has(FUNDING) || leg.isEmptyList(FUNDING)) {
            return Funding.NONE;
        }
        List<Funding.Share> shares = new ArrayList<>();
        for (Fields share : leg.objects(FUNDING, Funding.MAX_SOURCES, SHARE_FIELDS)) {
            String source = share.id("source");
            if (shares.stream().anyMatch(earlier -> earlier.source().equals(source))) {
                throw share.invalid("source", "is named twice in this leg's funding");
            }
            shares.add(new Funding.Share(source, share.amount("amount")));
        }
        Funding funding = new Funding(shares);
        if (funding.total() > gross) {
            throw leg.invalid(FUNDING, "must add up to at most the leg's amount, which is its gross price");
        }
        return funding;
    }

    /** Nothing is written if the card has all of the amount. */
    public static void write(Funding funding, long gross, JsonBuffer json) {
        if (!funding.isEmpty()) {
            writeShares(funding, json.writeNumberProperty("card_amount", gross - funding.total()));
        }
    }

    public static void writeShares(Funding funding, JsonBuffer json) {
        if (!funding.isEmpty()) {
            Json.objects(
                    json,
                    FUNDING,
                    funding.shares(),
                    share -> json.writeStringProperty("source", share.source())
                            .writeNumberProperty("amount", share.amount()));
        }
    }
}

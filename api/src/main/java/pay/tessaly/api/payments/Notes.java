package pay.tessaly.api.payments;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import java.util.SortedMap;
import java.util.regex.Pattern;
import pay.tessaly.api.CardCheck;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Requesters;
import pay.tessaly.api.Valid;
import pay.tessaly.engine.shard.Ids;
import pay.tessaly.money.checkout.Metadata;
import pay.tessaly.money.checkout.RefundNote;

/** Reads what a client writes on an order or a refund. It is kept for ever, so it is bounded. */
final class Notes {
    private static final int MAX_TEXT_CHARS = 500;

    /** The names in metadata that don't say that a number under them is something else than a card's. */
    private static final Pattern MAY_BE_TYPED = Pattern.compile(
            "(?i)note|comment|memo|message|reason|remark|description|text"
                    + "|^(cc|pan|((credit|debit|bank|payment)[_.-]?)?card)([_.-]?(number|num|no|details?|data|info))?$");

    private Notes() {}

    static Metadata metadata(Exchange exchange, Fields body) {
        if (!body.has("metadata")) {
            return Metadata.NONE;
        }
        SortedMap<String, String> pairs = body.textsByName("metadata", Metadata.MAX_PAIRS);
        int bytes = 0;
        for (Map.Entry<String, String> pair : pairs.entrySet()) {
            if (!Ids.isValid(pair.getKey())) {
                throw Problem.invalid("a name in metadata", Ids.RULE);
            }
            // An error must not repeat a name that is a card number.
            String value = Valid.text("a value of metadata", pair.getValue(), MAX_TEXT_CHARS);
            bytes += pair.getKey().length() + value.getBytes(UTF_8).length;
        }
        if (bytes > Metadata.MAX_BYTES) {
            throw body.invalid("metadata", "must have at most " + Metadata.MAX_BYTES + " bytes of names and values");
        }
        return new Metadata(pairs);
    }

    static void requireNoCardNumber(Metadata metadata, CardCheck cards) {
        metadata.forEach((name, value) -> {
            cards.text("metadata", name);
            if (!CardCheck.needsCheck(value)) {
                return;
            }
            if (MAY_BE_TYPED.matcher(name).find()) {
                cards.note("metadata." + name, value);
            } else {
                cards.named("metadata." + name, value);
            }
        });
    }

    static void requireNoCardNumber(RefundNote note, CardCheck cards) {
        cards.note("refund_reason", note.reason());
        requireNoCardNumber(note.metadata(), cards);
    }

    /** Whether the two say the same, whichever keys sent them. */
    static boolean isSaved(RefundNote asked, RefundNote saved) {
        return saved.reason().equals(asked.reason()) && saved.metadata().equals(asked.metadata());
    }

    static RefundNote ofRefund(Exchange exchange, Fields body) {
        String reason = body.has("refund_reason")
                ? Valid.text("refund_reason", body.text("refund_reason"), MAX_TEXT_CHARS)
                : "";
        return new RefundNote(reason, metadata(exchange, body), Requesters.of(exchange));
    }
}

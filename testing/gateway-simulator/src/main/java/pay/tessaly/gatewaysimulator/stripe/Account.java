package pay.tessaly.gatewaysimulator.stripe;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.rules.Backend;
import pay.tessaly.gatewaysimulator.stripe.Stored.Intent;

/**
 * The account's objects, as one request sees them under the fake's lock.
 *
 * @param made takes each operation that the request makes in the book
 */
record Account(Stored stored, Backend backend, Consumer<Integer> made) {
    /** The connector's labels start with this. The true record has them without it, so that audits can tell whose an operation is. */
    static final String LABEL = "tpay_";

    static final String CAPTURE_LABEL = LABEL + "capture_";

    enum Status {
        REQUIRES_PAYMENT_METHOD,
        REQUIRES_CONFIRMATION,
        REQUIRES_ACTION,
        REQUIRES_CAPTURE,
        SUCCEEDED,
        CANCELED;

        String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    String newId(String prefix) {
        return prefix + backend.digits(--stored.lastNumber);
    }

    Intent intent(String id, int statusIfMissing) {
        Intent intent = stored.intents.get(id);
        if (intent == null) {
            throw ApiError.missing(statusIfMissing, "payment_intent", id);
        }
        return expired(intent);
    }

    Intent ofCharge(String id, int statusIfMissing) {
        Intent intent = id.startsWith("ch_") ? stored.intents.get("pi_" + id.substring("ch_".length())) : null;
        if (intent == null || !hasCharge(intent)) {
            throw ApiError.missing(statusIfMissing, "charge", id);
        }
        return expired(intent);
    }

    /** Cancels a hold whose time has passed. */
    Intent expired(Intent intent) {
        if (status(intent) == Status.REQUIRES_CAPTURE && backend.nowUs() >= captureBeforeUs(intent)) {
            intent.hasExpired = true;
            intent.cancellationReason = "automatic";
            intent.canceledUs = captureBeforeUs(intent);
        }
        return intent;
    }

    long captureBeforeUs(Intent intent) {
        return chargedUs(intent) + stored.terms.holdMs() * 1000;
    }

    long chargedUs(Intent intent) {
        return backend.state(intent.authorization).decidedUs();
    }

    Status status(Intent intent) {
        if (intent.canceledUs != 0) {
            return Status.CANCELED;
        } else if (intent.capture != 0) {
            return Status.SUCCEEDED;
        } else if (intent.authorization == 0) {
            return intent.paymentMethod.isEmpty() ? Status.REQUIRES_PAYMENT_METHOD : Status.REQUIRES_CONFIRMATION;
        }
        return switch (backend.state(intent.authorization).status()) {
            case SUCCEEDED -> Status.REQUIRES_CAPTURE;
            case DECLINED -> Status.REQUIRES_PAYMENT_METHOD;
            case REQUIRES_ACTION, PENDING -> Status.REQUIRES_ACTION;
        };
    }

    /** The issuer isn't asked before a challenge is passed, so there is no charge until then. */
    boolean hasCharge(Intent intent) {
        if (intent.authorization == 0) {
            return false;
        }
        Backend.State hold = backend.state(intent.authorization);
        return hold.status() == OperationStatus.SUCCEEDED
                || (hold.status() == OperationStatus.DECLINED
                        && hold.declineCode().equals("issuer_declined"));
    }

    long refunded(Intent intent) {
        return intent.refunds.stream()
                .map(this::refund)
                .filter(refund -> backend.state(refund.operation()).status() != OperationStatus.DECLINED)
                .mapToLong(Stored.Refund::amount)
                .sum();
    }

    Stored.Refund refund(String id) {
        Stored.Refund refund = stored.refunds.get(id);
        if (refund == null) {
            throw ApiError.missing(404, "refund", id);
        }
        return refund;
    }

    Stored.Transfer transfer(String id) {
        Stored.Transfer transfer = stored.transfers.get(id);
        if (transfer == null) {
            throw ApiError.missing(404, "transfer", id);
        }
        return transfer;
    }

    void join(String group, String id) {
        if (!group.isEmpty()) {
            stored.groups.computeIfAbsent(group, _ -> new ArrayList<>(1)).add(id);
        }
    }

    List<String> members(String group, String prefix) {
        return stored.groups.getOrDefault(group, List.of()).stream()
                .filter(id -> id.startsWith(prefix))
                .toList();
    }

    /** What the book is asked for. An authorization's and a payout's {@code subject} and {@code destination} are added by their callers. */
    static Backend.Asked asked(
            OperationType type, long amount, String currency, int parent, Map<String, String> labels) {
        return asked(type, amount, currency, parent, labels, "", "");
    }

    static Backend.Asked asked(
            OperationType type,
            long amount,
            String currency,
            int parent,
            Map<String, String> labels,
            String subject,
            String destination) {
        Map<String, String> others = new TreeMap<>(labels);
        others.remove("reference");
        return new Backend.Asked(
                type,
                Units.toBook(amount, currency),
                currency.toUpperCase(Locale.ROOT),
                parent,
                subject,
                labels.getOrDefault("reference", ""),
                destination,
                others);
    }

    static Map<String, String> labels(Map<String, String> metadata, String prefix) {
        Map<String, String> labels = new TreeMap<>();
        metadata.forEach((key, value) -> {
            if (key.startsWith(prefix)) {
                labels.put(key.substring(prefix.length()), value);
            }
        });
        return labels;
    }

    /**
     * No object shows the refusal, but the true record does, so that an audit can tell it from a failure that a node made up. A repeat
     * of the call adds nothing to it.
     */
    ApiError refuse(String id, Backend.Asked asked, ApiError error) {
        if (asked.reference().isEmpty() || stored.refused.add(asked.reference())) {
            note(backend.makeDeclined(id, asked));
        }
        return error;
    }

    int note(int operation) {
        made.accept(operation);
        return operation;
    }
}

package pay.tessaly.gatewaysimulator.stripe;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;

/** All that the fake remembers beside the book. Amounts are in Stripe's units, and a handle of 0 stands for no operation. */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
final class Stored {
    Map<String, Intent> intents = new LinkedHashMap<>();
    Map<String, Refund> refunds = new LinkedHashMap<>();
    Map<String, Transfer> transfers = new LinkedHashMap<>();

    /** The ids of the intents and transfers in each transfer group, oldest first. */
    Map<String, List<String>> groups = new HashMap<>();

    /** In the order of their times. */
    List<Transaction> transactions = new ArrayList<>();

    ConcurrentMap<String, Key> keys = new ConcurrentHashMap<>();

    /** Each endpoint's first answer, against which its others are packed. */
    Map<Endpoint, String> samples = new EnumMap<>(Endpoint.class);

    /** By reference, the refunds and transfers that have stored a 500 and have made nothing. */
    Map<String, Unfinished> unfinished = new HashMap<>();

    /** The references of calls that were refused with no object, and that the true record shows as declined. */
    Set<String> refused = new HashSet<>();

    /** Payment methods that have been put to their issuer without a customer, which Stripe allows once. */
    Set<String> usedCards = new HashSet<>();

    /** By currency, the net of all transactions. */
    Map<String, Long> totals = new TreeMap<>();

    /** How many rows of the book's feed have their transaction. */
    long rows;

    int lastNumber;
    long reads;
    Terms terms = Terms.STANDARD;

    /** Its status follows from its operations. */
    @JsonAutoDetect(fieldVisibility = Visibility.ANY)
    static final class Intent {
        String id = "";
        long amount;
        String currency = "";
        String paymentMethod = "";
        String customer = "";
        String group = "";
        String returnUrl = "";
        boolean isManual;
        long createdUs;

        /** The latency of the request that made it. */
        long workedUs;

        Map<String, String> metadata = Map.of();

        /** A charge copies the metadata once, and misses later changes. */
        Map<String, String> chargeMetadata = Map.of();

        int authorization;
        int capture;
        long received;
        long canceledUs;
        String cancellationReason = "";
        int challengeRestarts;
        boolean hasExpired;
        boolean isReleased;

        /** The issuer has declined a capture, and declines every other. */
        boolean isUncapturable;

        long disputed;
        List<String> refunds = new ArrayList<>(0);

        /** The two ids share their digits. */
        String chargeId() {
            return "ch_" + id.substring("pi_".length());
        }
    }

    record Refund(String id, String intent, long amount, Map<String, String> metadata, long createdUs, int operation) {}

    record Transfer(
            String id,
            long amount,
            String currency,
            String destination,
            String group,
            Map<String, String> metadata,
            long createdUs,
            int operation) {}

    /**
     * A balance transaction.
     *
     * @param source the id of what it is for, or empty
     * @param listedUs lists lack it until then
     */
    record Transaction(
            String id,
            String type,
            String category,
            String source,
            long amount,
            long fee,
            String currency,
            boolean isConverted,
            long createdUs,
            long listedUs,
            long availableUs) {}

    /** @param isAbandoned Stripe's staff have said that they will never complete it */
    record Unfinished(Endpoint endpoint, Form form, boolean isAbandoned) {}

    /** @param request a hash of the path and parameters that it was first used with */
    record Key(int request, long usedUs, int status, Packing.Packed body) {}
}

package pay.tessaly.load.history;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What an answer showed of a marketplace's order. The names are those of the JSON. */
public record ShownOrder(
        String status,
        long version,
        @Nullable String reason,
        @Nullable Map<String, String> metadata,
        @Nullable Action action,
        @JsonProperty("one_capture") @Nullable Boolean oneCapture,
        List<Leg> legs,
        @Nullable List<Attempt> attempts) {
    private static final List<Set<String>> STAGES = List.of(
            Set.of("pending"),
            Set.of("requires_action"),
            Set.of("requires_payment_method"),
            Set.of("authorized", "capturing"),
            Set.of("compensating"),
            Set.of("completed", "compensated", "captured", "declined", "canceled"));

    public record Action(String url) {}

    public record Attempt(String status) {}

    public int attemptCount() {
        return attempts == null ? 1 : attempts.size();
    }

    public boolean awaitsMethod() {
        return status.equals("requires_payment_method");
    }

    public record Terms(
            long amount,
            long fee,
            long tax,
            @JsonProperty("card_amount") @Nullable Long cardAmount) {
        public long card() {
            return cardAmount == null ? amount : cardAmount;
        }
    }

    public record Leg(
            String status,
            @Nullable Terms capture,
            @Nullable Long refunded) {
        public boolean hasEnded() {
            return isLast(status);
        }

        public boolean isCaptured() {
            return status.equals("captured");
        }
    }

    public boolean isFinal() {
        return isLast(status);
    }

    public boolean hasOneCapture() {
        return Boolean.TRUE.equals(oneCapture);
    }

    /** Whether the leg is asked for, and can't end until the order's other legs are decided. */
    public boolean awaitsOtherLegs(int leg) {
        return hasOneCapture()
                && legs.get(leg).status.equals("capturing")
                && legs.stream().anyMatch(other -> other.status.equals("pending"));
    }

    /** Whether the authorization's outcome is still open. */
    public boolean isAuthorizing() {
        return stage(status) <= stage("requires_action");
    }

    /** Whether the order and each of its legs can have got here from there. */
    public boolean mayFollow(ShownOrder earlier) {
        return version >= earlier.version
                && attemptCount() >= earlier.attemptCount()
                && (attemptCount() > earlier.attemptCount()
                        ? stage(earlier.status) < stage("authorized")
                        : mayBecome(earlier.status, status)
                                && !(earlier.awaitsMethod() && status.matches("authorized|completed")))
                && !(earlier.status.equals("compensating") && status.equals("completed"))
                && IntStream.range(0, legs.size())
                        .allMatch(leg -> mayBecome(earlier.legs.get(leg).status, legs.get(leg).status));
    }

    private static boolean mayBecome(String from, String to) {
        return from.equals(to) || stage(from) < stage(to);
    }

    private static boolean isLast(String status) {
        return STAGES.getLast().contains(status);
    }

    private static int stage(String status) {
        return IntStream.range(0, STAGES.size())
                .filter(stage -> STAGES.get(stage).contains(status))
                .findFirst()
                .orElse(-1);
    }
}

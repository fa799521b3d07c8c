package pay.tessaly.simulation.record;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import pay.tessaly.simulation.world.Reply;

/** A checkout, refund or payout that a client asked for, and every answer about it in the order of arrival. */
public final class Resource {
    private static final Set<String> FINAL =
            Set.of("completed", "compensated", "succeeded", "paid", "failed", "returned");

    public enum Kind {
        CHECKOUT,
        REFUND,
        PAYOUT
    }

    /** A refund or payout has one leg, with no fee or tax. */
    public record Leg(String seller, long amount, long fee, long tax) {}

    /** @param checkout its own id for a checkout, and empty for a payout */
    public record Wish(Kind kind, String id, String checkout, String currency, List<Leg> legs, boolean manual) {}

    private final Wish wish;
    private final String path;
    private final List<Reply> replies = new ArrayList<>();

    public Resource(Wish wish) {
        this.wish = wish;
        path = switch (wish.kind) {
            case CHECKOUT -> "/v1/checkouts/" + wish.id;
            case REFUND -> "/v1/checkouts/" + wish.checkout + "/refunds/" + wish.id;
            case PAYOUT -> "/v1/sellers/" + wish.legs.getFirst().seller + "/payouts/" + wish.id;
        };
    }

    public Wish wish() {
        return wish;
    }

    public String path() {
        return path;
    }

    public List<Reply> replies() {
        return replies;
    }

    /** The answers that showed it. */
    public List<Reply> sightings() {
        return replies.stream().filter(Reply::isSuccess).toList();
    }

    /** The first answer that showed it final. */
    public Optional<Reply> ending() {
        return replies.stream().filter(Resource::isFinal).findFirst();
    }

    /** Its final status, or empty if it was never saved. */
    public String outcome() {
        return ending().map(reply -> reply.text("status")).orElse("");
    }

    public static boolean isFinal(Reply reply) {
        return reply.isSuccess() && FINAL.contains(reply.text("status"));
    }

    @Override
    public String toString() {
        return path;
    }
}

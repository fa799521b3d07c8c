package pay.tessaly.simulation.legs;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import pay.tessaly.simulation.record.Resource.Leg;
import pay.tessaly.simulation.world.Reply;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** A manual checkout, and every answer about it or its refunds in the order of arrival. */
final class MarketOrder {
    final String id;
    final List<Leg> legs;
    final List<Reply> replies = new ArrayList<>();
    final List<Reply> refunds = new ArrayList<>();
    private @Nullable Reply latest;

    MarketOrder(String id, List<Leg> legs) {
        this.id = id;
        this.legs = legs;
    }

    String path() {
        return "/v1/checkouts/" + id;
    }

    String path(Leg leg, String action) {
        return path() + "/legs/" + leg.seller() + '/' + action;
    }

    String json(String token) {
        return legs.stream()
                .map(leg -> "{\"seller\": \"%s\", \"amount\": %d, \"fee\": %d, \"tax\": %d}"
                        .formatted(leg.seller(), leg.amount(), leg.fee(), leg.tax()))
                .collect(Collectors.joining(
                        ",",
                        "{\"shopper\": \"u\", \"currency\": \"USD\", \"capture\": \"manual\", \"payment_method\": \""
                                + token
                                + "\", \"three_d_secure\": {\"return_url\": \"https://shop.example\"}, \"legs\": [",
                        "]}"));
    }

    void take(Reply reply) {
        replies.add(reply);
        if (reply.isSuccess() && (latest == null || reply.number("version") >= latest.number("version"))) {
            latest = reply;
        }
    }

    /** The checkout at the highest version that was seen. */
    JsonNode shown() {
        return latest == null ? MissingNode.getInstance() : latest.body();
    }

    JsonNode shown(Leg leg) {
        return legIn(shown(), leg);
    }

    JsonNode legIn(JsonNode checkout, Leg leg) {
        return checkout.path("legs").path(legs.indexOf(leg));
    }

    String status(Leg leg) {
        return shown(leg).path("status").asString("");
    }

    boolean isPerLeg() {
        return shown().path("per_leg").asBoolean(false);
    }

    boolean hasOneCapture() {
        return shown().has("one_capture");
    }

    boolean isFinal() {
        return shown().has("finished_at");
    }

    /** Whether nothing is under way, so that it is final or waits only for its client. */
    boolean isAtRest() {
        return isFinal()
                || (shown().has("hold_expires_at")
                        && shown().path("status").asString().equals("authorized")
                        && (hasOneCapture()
                                || legs.stream().noneMatch(leg -> status(leg).equals("capturing"))));
    }

    /** The answers to one of a leg's two calls. */
    List<Reply> repliesTo(Leg leg, String action) {
        return replies.stream()
                .filter(reply -> reply.request().target().startsWith(path(leg, action)))
                .toList();
    }

    @Override
    public String toString() {
        return id + ' ' + shown();
    }
}

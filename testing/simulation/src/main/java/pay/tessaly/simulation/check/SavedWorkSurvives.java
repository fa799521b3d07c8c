package pay.tessaly.simulation.check;

import java.util.List;
import pay.tessaly.simulation.record.Evidence;
import pay.tessaly.simulation.record.Resource;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Violation;
import tools.jackson.databind.JsonNode;

/** Promise 1: once a client has seen a resource, it is there for good, as it was asked for. */
public final class SavedWorkSurvives {
    private SavedWorkSurvives() {}

    public static void check(Evidence evidence) {
        for (Resource resource : evidence.resources()) {
            List<Reply> sightings = resource.sightings();
            for (Reply reply : resource.replies()) {
                Violation.unless(
                        reply.status() != 404
                                || sightings.isEmpty()
                                || reply.sentUs() <= sightings.getFirst().receivedUs(),
                        "saved work was lost: %s, after %s",
                        reply,
                        sightings.isEmpty() ? null : sightings.getFirst());
            }
            sightings.forEach(sighting ->
                    Violation.unless(shows(sighting, resource.wish()), "%s is not %s", sighting, resource.wish()));
        }
    }

    private static boolean shows(Reply sighting, Resource.Wish wish) {
        List<JsonNode> legs = wish.kind() == Resource.Kind.CHECKOUT
                ? sighting.body().path("legs").valueStream().toList()
                : List.of(sighting.body());
        return sighting.text("id").equals(wish.id())
                && sighting.text("currency").equals(wish.currency())
                && legs.stream()
                        .map(leg -> leg.path("seller").asString()
                                + ':'
                                + leg.path("amount").asLong())
                        .toList()
                        .equals(wish.legs().stream()
                                .map(leg -> leg.seller() + ':' + leg.amount())
                                .toList());
    }
}

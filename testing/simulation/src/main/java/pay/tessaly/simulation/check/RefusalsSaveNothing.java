package pay.tessaly.simulation.check;

import pay.tessaly.simulation.record.Evidence;
import pay.tessaly.simulation.record.Resource;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Violation;

/** Promise 5: every error is one that the API names, and a write that was only ever refused was never saved. */
public final class RefusalsSaveNothing {
    private RefusalsSaveNothing() {}

    public static void check(Evidence evidence) {
        for (Resource resource : evidence.resources()) {
            for (Reply reply : resource.replies()) {
                boolean lateSignal =
                        reply.status() == 409 && reply.request().method().equals("POST");
                Violation.unless(
                        reply.isSuccess() || reply.isRetriable() || reply.status() == 404 || lateSignal,
                        "an unexpected error: %s",
                        reply);
            }
            boolean onlyRefused = resource.replies().stream()
                    .filter(reply -> reply.request().method().equals("PUT"))
                    .allMatch(reply -> reply.isRefusal() || reply.status() == 404);
            Violation.unless(
                    !onlyRefused || resource.sightings().isEmpty(),
                    "%s was refused, yet saved: %s",
                    resource,
                    resource.replies());
        }
    }
}

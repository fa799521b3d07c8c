package pay.tessaly.cli.payments;

import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.remote.RemoteCommand;
import pay.tessaly.client.Wait;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** What the commands for checkouts, refunds and payouts share. */
@Command(
        footer = {
            "",
            "Amounts are whole minor units: 1250 is 12.50 USD. You choose each ID, and a",
            "repeat with the same ID never moves money again.",
            "Exit status: 0 done; 1 refused or declined; 2 bad usage; 3 not settled yet, so",
            "run the same command again."
        })
abstract class PaymentCommand extends RemoteCommand {
    /** How long a command waits. */
    static final class Patience {
        private static final int WRITE_WAIT_S = 30;

        @Option(
                names = "--wait",
                paramLabel = "SECONDS",
                description = "How long to wait for a final status. Default: " + WRITE_WAIT_S + ", or 0 for a read.")
        private @Nullable Integer seconds;

        Wait afterWrite() {
            return orElse(WRITE_WAIT_S);
        }

        Wait forRead() {
            return orElse(0);
        }

        private Wait orElse(int usual) {
            if (seconds != null && seconds < 0) {
                throw CommandFailure.misuse("--wait can't be negative");
            }
            return Wait.untilFinal(Duration.ofSeconds(seconds == null ? usual : seconds));
        }
    }

    final void read(String path, Patience patience) throws InterruptedException {
        output.object(remote().callAndWait("GET", path, "", "", patience.forRead()));
    }

    /** A missing node if this seller has none. */
    static JsonNode legOf(JsonNode checkout, String seller) {
        return checkout.path("legs")
                .valueStream()
                .filter(leg -> leg.path(leg.has("platform") ? "platform" : "seller")
                        .asString()
                        .equals(seller))
                .findFirst()
                .orElse(MissingNode.getInstance());
    }

    /** Prints the checkout, and fails unless this seller's leg has the status that was asked for. */
    final void expectLeg(JsonNode checkout, String seller, String wanted) {
        output.object(checkout);
        String status = legOf(checkout, seller).path("status").asString();
        boolean awaitsOthers = checkout.has("one_capture")
                && checkout.path("status").asString().equals("authorized")
                && checkout.has("hold_expires_at");
        if (status.equals("capturing") && awaitsOthers) {
            // It is saved, and leaves with the order's last leg.
            return;
        }
        if (status.equals("capturing")) {
            throw CommandFailure.unsettled(
                    "the capture is saved, and still under way. Run the same command to wait more");
        }
        if (!status.equals(wanted)) {
            throw new CommandFailure("the leg of " + seller + " is " + status);
        }
    }

    /** Prints the answer, and fails unless its status is one of those that were asked for. */
    final void expect(JsonNode answer, String... wanted) {
        output.object(answer);
        String status = answer.path("status").asString("");
        if (Set.of(wanted).contains(status)) {
            return;
        }
        String id = answer.path("id").asString("");
        if (answer.has("action")) {
            throw CommandFailure.unsettled("send the shopper to %s, and then run `tpay checkout resume %s`"
                    .formatted(answer.at("/action/url").asString(), id));
        }
        if (status.equals("requires_payment_method")) {
            throw new CommandFailure(
                    "the card was declined. Until %s, `tpay checkout retry %s %d --token TOKEN` tries another"
                            .formatted(
                                    answer.path("retry_until").asString(),
                                    id,
                                    answer.path("attempts").size() + 1));
        }
        if (!Wait.NONE.isOverAt(status)) {
            throw CommandFailure.unsettled(
                    id + " is saved, and still " + status + ". Run the same command to wait more");
        }
        throw new CommandFailure(id + " ended as " + status
                + (answer.has("reason") ? ": " + answer.path("reason").asString() : ""));
    }
}

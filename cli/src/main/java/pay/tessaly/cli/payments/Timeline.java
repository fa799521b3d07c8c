package pay.tessaly.cli.payments;

import static pay.tessaly.cli.remote.Output.OUT;

import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.remote.NoneStuck;
import pay.tessaly.cli.remote.Output;
import pay.tessaly.cli.remote.Remote;
import tools.jackson.databind.JsonNode;

/** Tells an operator what checkouts are waiting for. */
record Timeline(Output output) {
    void printOne(JsonNode checkout) {
        if (output.isJson()) {
            output.object(checkout);
            return;
        }
        output.object(
                checkout.asObject().deepCopy().retain("id", "status", "reason", "shard", "created_at", "times_out_at"));
        JsonNode waiting = checkout.path("waiting");
        if (waiting.isObject()) {
            OUT.printf(
                    "%nWaiting for %d s. %s%n",
                    waiting.path("for_ms").asLong() / 1000,
                    waiting.path("detail").asString());
        }
        OUT.println();
        output.list(
                checkout.path("operations"),
                "kind",
                "seller",
                "platform",
                "amount",
                "status",
                "failed_late",
                "gateway_operation",
                "progress/requests",
                "progress/last_result",
                "progress/activity");
    }

    /** The notes go to standard error, so that a script gets the list alone and a person still sees them. */
    void printStuck(Remote remote, int forS, int limit) throws InterruptedException {
        JsonNode answer = remote.get("/v1/stuck-checkouts", Remote.fields("for_s", forS, "limit", limit));
        JsonNode shown = answer.path("checkouts");
        if (shown.isEmpty()) {
            NoneStuck.tell(remote, output, "checkout", forS, "/v1/stuck-checkouts");
        } else {
            output.list(shown, "id", "status", "total", "currency", "waiting/for_ms", "waiting/cause");
            System.err.printf(
                    "%d of %s shown. `tpay checkout timeline ID` tells more.%n", shown.size(), answer.path("total"));
        }
        if (answer.path("silent_shards").asInt() > 0) {
            throw new CommandFailure("some shards didn't answer, so the list may lack checkouts");
        }
    }
}

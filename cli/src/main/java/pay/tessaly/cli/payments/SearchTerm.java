package pay.tessaly.cli.payments;

import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.remote.Output;
import pay.tessaly.cli.remote.Remote;
import picocli.CommandLine.Option;

/** What {@code checkout find} looks for. */
final class SearchTerm {
    @Option(names = "--shopper", required = true, paramLabel = "ID", description = "Who paid.")
    private @Nullable String shopper;

    @Option(
            names = "--operation",
            required = true,
            paramLabel = "ID",
            description = "The gateway's id of an authorization, capture, void, refund or chargeback.")
    private @Nullable String operation;

    void printMatches(Remote remote, Output output) throws InterruptedException {
        remote.pages(
                "/v1/search/checkouts", Remote.fields("shopper", shopper, "gateway_operation", operation), page -> {
                    output.list(
                            page.json().path("checkouts"),
                            "created_at",
                            "id",
                            "status",
                            "shopper",
                            "currency",
                            "refunded",
                            "charged_back",
                            "decline_code");
                    if (!page.json().path("complete").asBoolean()) {
                        System.err.println("The index is behind, so recent checkouts may be missing.");
                    }
                });
    }
}

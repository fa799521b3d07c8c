package pay.tessaly.cli.payments;

import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.remote.Remote;
import pay.tessaly.client.Era;
import picocli.CommandLine.Option;

/** The {@link Era} of a command that makes a payment. It is never taken from the cluster, since the command may be a repeat. */
final class EraOption {
    @Option(
            names = "--era",
            paramLabel = "ERA",
            defaultValue = "${env:TPAY_ERA:-}",
            description =
                    "The era in which this payment was first sent. It is required once a restore has lost history. Default: TPAY_ERA.")
    private String name = "";

    Remote on(Remote remote) {
        try {
            return new Remote(remote.connection().inEra(new Era(name.strip())));
        } catch (IllegalArgumentException wrong) {
            throw CommandFailure.misuse(String.valueOf(wrong.getMessage()));
        }
    }
}

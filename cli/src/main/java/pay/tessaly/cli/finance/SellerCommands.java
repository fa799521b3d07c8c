package pay.tessaly.cli.finance;

import static pay.tessaly.cli.remote.Remote.fields;

import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.remote.RemoteCommand;
import pay.tessaly.client.Paths;
import pay.tessaly.client.SellerSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(name = "seller", description = "Set a seller's reserve and payout terms, and settle their debt.")
public final class SellerCommands extends RemoteCommand {
    private static final String SELLER = "The seller's id.";
    private static final String ID = "An id for this entry, which you choose.";

    /** What is left out stays as it is. */
    static final class Changes {
        @Option(
                names = "--reserve-bps",
                paramLabel = "N",
                description = "Hold this share of each sale's proceeds. 1000 is 10%%.")
        private @Nullable Integer bps;

        @Option(
                names = "--reserve-days",
                paramLabel = "DAYS",
                description = "Hold it this long. 0 ends the reserve, and releases it.")
        private @Nullable Integer days;

        @Option(
                names = "--keep",
                paramLabel = "CODE=MINOR_UNITS",
                description = "What payouts leave in the balance. It can be repeated.")
        private Map<String, Long> keep = new TreeMap<>();

        @Option(
                names = "--group",
                paramLabel = "NAME",
                description = "Only runs for this group pay the seller. '' is no group.")
        private @Nullable String group;

        @Option(
                names = "--block-if-in-debt",
                arity = "1",
                paramLabel = "true|false",
                description = "Whether a debt in any currency blocks all payouts.")
        private @Nullable Boolean blocks;

        SellerSettings applyTo(SellerSettings now) {
            Map<String, Long> kept = new TreeMap<>(now.keep());
            keep.forEach((currency, amount) -> kept.put(currency.toUpperCase(Locale.ROOT), amount));
            return now.withReserve(reserve(now.reserve()))
                    .withKeep(kept)
                    .withPayoutGroup(group == null ? now.payoutGroup() : group.isEmpty() ? null : group)
                    .withBlockIfInDebt(blocks == null ? now.blockIfInDebt() : blocks);
        }

        private SellerSettings.@Nullable Reserve reserve(SellerSettings.@Nullable Reserve now) {
            if (days != null && days == 0) {
                return null;
            }
            if (now != null) {
                return new SellerSettings.Reserve(
                        bps == null ? now.bps() : bps, days == null ? now.holdS() : TimeUnit.DAYS.toSeconds(days));
            }
            if ((bps == null) != (days == null)) {
                throw CommandFailure.misuse("a new reserve needs both --reserve-bps and --reserve-days");
            }
            return bps == null || days == null ? null : new SellerSettings.Reserve(bps, TimeUnit.DAYS.toSeconds(days));
        }
    }

    @Command(
            description = "Show a seller's settings, or change those that are given.",
            footer = {"", "Example: tpay seller settings s-17 --reserve-bps 1000 --reserve-days 90 --group new"})
    void settings(@Parameters(paramLabel = "SELLER", description = SELLER) String seller, @Mixin Changes changes)
            throws InterruptedException {
        JsonNode shown = remote().get(Paths.settings(seller));
        SellerSettings now = SellerSettings.of(shown);
        SellerSettings wanted = changes.applyTo(now);
        output.object(
                wanted.equals(now)
                        ? shown
                        : remote().send("PUT", Paths.settings(seller), wanted.toJson())
                                .json());
    }

    /** How much of a debt, and why. */
    static final class Settlement {
        @Option(names = "--currency", required = true, paramLabel = "CODE", description = "Such as USD.")
        private String currency;

        @Option(names = "--amount", required = true, paramLabel = "MINOR_UNITS", description = "At most the debt.")
        private long amount;

        @Option(names = "--reason", required = true, paramLabel = "TEXT", description = "Such as the wire's reference.")
        private String reason;

        Map<String, Object> body() {
            return fields("currency", currency, "amount", amount, "reason", reason);
        }
    }

    @Command(description = "Book what a seller in debt has paid into the platform's bank account.")
    void repay(
            @Parameters(paramLabel = "SELLER", description = SELLER) String seller,
            @Parameters(paramLabel = "ID", description = ID) String id,
            @Mixin Settlement settlement)
            throws InterruptedException {
        output.object(remote().put(Paths.repayment(seller, id), settlement.body()));
    }

    @Command(name = "write-off", description = "Give up some of a seller's debt.")
    void writeOff(
            @Parameters(paramLabel = "SELLER", description = SELLER) String seller,
            @Parameters(paramLabel = "ID", description = ID) String id,
            @Mixin Settlement settlement)
            throws InterruptedException {
        output.object(remote().put(Paths.writeOff(seller, id), settlement.body()));
    }
}

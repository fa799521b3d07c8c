package pay.tessaly.client;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What the platform has decided about a seller's risk. Read them, change them with the methods below, and give them to {@link Tessaly#putSettings}.
 *
 * @param version the one that was read. It is 0 for a seller who has never had any
 * @param keep by currency, what payouts leave in the payable balance
 */
public record SellerSettings(
        long version,
        @Nullable Reserve reserve,
        Map<String, Long> keep,
        @Nullable String payoutGroup,
        boolean blockIfInDebt) {
    public static final SellerSettings NONE = new SellerSettings(0, null, Map.of(), null, false);

    /** @param bps the share of each sale's proceeds that is held, in hundredths of a percent */
    public record Reserve(int bps, long holdS) {}

    /** With null, all that is held is released. */
    public SellerSettings withReserve(@Nullable Reserve other) {
        return new SellerSettings(version, other, keep, payoutGroup, blockIfInDebt);
    }

    public SellerSettings withKeep(Map<String, Long> byCurrency) {
        return new SellerSettings(version, reserve, Map.copyOf(byCurrency), payoutGroup, blockIfInDebt);
    }

    public SellerSettings withPayoutGroup(@Nullable String name) {
        return new SellerSettings(version, reserve, keep, name, blockIfInDebt);
    }

    public SellerSettings withBlockIfInDebt(boolean blocks) {
        return new SellerSettings(version, reserve, keep, payoutGroup, blocks);
    }

    public static SellerSettings of(JsonNode answer) {
        return Tessaly.JSON.treeToValue(answer, SellerSettings.class);
    }

    /** The request that replaces the {@link #version} with these. */
    public String toJson() {
        Map<String, Object> body =
                new TreeMap<>(Map.of("if_version", version, "keep", keep, "block_if_in_debt", blockIfInDebt));
        if (reserve != null) {
            body.put("reserve", reserve);
        }
        if (payoutGroup != null) {
            body.put("payout_group", payoutGroup);
        }
        return Tessaly.JSON.writeValueAsString(body);
    }
}

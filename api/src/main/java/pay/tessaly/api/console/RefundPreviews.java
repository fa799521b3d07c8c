package pay.tessaly.api.console;

import java.util.List;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.FundingJson;
import pay.tessaly.api.Problem;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.query.InspectionQuery;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.checkout.RefundPreview;
import pay.tessaly.money.journal.Party;
import pay.tessaly.money.journal.Split;

/** Who would get what of a refund. It depends on the leg's earlier refunds and chargebacks, so no client can work it out. */
final class RefundPreviews {
    private RefundPreviews() {}

    static void serve(Exchange exchange) {
        String id = exchange.id(3, "id");
        String amount = exchange.target().parameter("amount");
        if (amount != null && (!amount.matches("[1-9][0-9]{0,17}") || Long.parseLong(amount) > Split.MAX_AMOUNT)) {
            throw Problem.invalid("amount", "must be a whole number from 1 to " + Split.MAX_AMOUNT);
        }
        exchange.requireLevel(FeatureLevel.V0_7);
        var query = new InspectionQuery.PreviewRefunds(id, amount == null ? Split.MAX_AMOUNT : Long.parseLong(amount));
        exchange.read(exchange.placement().owner(ShardKinds.CHECKOUT, id), new Query.Inspect(query), answer -> {
            List<RefundPreview> legs = answer.list(RefundPreview::read);
            exchange.json(
                    200,
                    json -> Json.objects(json, "legs", legs, leg -> {
                        json.writeStringProperty(
                                        Party.isPlatform(leg.seller()) ? "platform" : "seller",
                                        Party.nameOf(leg.seller()))
                                .writeNumberProperty("amount", leg.amount())
                                .writeNumberProperty("fee_left", leg.feeLeft())
                                .writeNumberProperty("tax_left", leg.taxLeft())
                                .writeNumberProperty("charged_to_seller", leg.chargedToSeller());
                        FundingJson.write(leg.funding(), leg.amount(), json);
                    }));
        });
    }
}

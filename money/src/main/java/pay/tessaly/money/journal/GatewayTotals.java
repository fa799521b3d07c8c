package pay.tessaly.money.journal;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** What the entries of each gateway add up to, in each currency. */
public final class GatewayTotals implements Encodable {
    private final Map<String, List<Totals>> byCurrency = new TreeMap<>();

    Totals at(String currency, int place) {
        List<Totals> accounts = byCurrency.computeIfAbsent(currency, _ -> new ArrayList<>());
        while (accounts.size() <= place) {
            accounts.add(Totals.ofAllAccounts());
        }
        return accounts.get(place);
    }

    /** By the gateways' places. */
    List<Totals> in(String currency) {
        return byCurrency.getOrDefault(currency, List.of());
    }

    void add(GatewayTotals other) {
        other.byCurrency.forEach((currency, accounts) -> {
            for (int place = 0; place < accounts.size(); place++) {
                at(currency, place).add(accounts.get(place));
            }
        });
    }

    @Override
    public void write(Encoder out) {
        out.list(byCurrency.entrySet(), (each, to) -> to.text(each.getKey()).list(each.getValue(), Totals::write));
    }

    GatewayTotals load(Decoder in) {
        for (int left = in.count(); left > 0; left--) {
            byCurrency.put(
                    in.text(),
                    new ArrayList<>(in.list(from -> Totals.ofAllAccounts().load(from))));
        }
        return this;
    }
}

package pay.tessaly.money.journal;

import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.saga.GatewayNumber;

/**
 * The money at each gateway that is spoken for. The ledger's own accounts have all payouts in transit and all refunds that are due.
 * Those count at the first gateway, unless they are noted here, so what was pending when a second one was added needs no note.
 */
final class Claims implements Encodable {
    private final Map<String, Holdings> byCurrency = new TreeMap<>();

    /** What is due to shoppers at the other gateways, by leg and refund. */
    private final Map<String, Draw> due = new TreeMap<>();

    Holdings in(String currency) {
        return byCurrency.getOrDefault(currency, Holdings.NONE);
    }

    /** For money that no account shows as on its way yet. */
    void add(String currency, int place, long amount) {
        byCurrency.put(currency, in(currency).plus(place, amount));
    }

    void moveFromFirst(String currency, int place, long amount) {
        add(currency, 0, -amount);
        add(currency, place, amount);
    }

    /** A payment of what was never noted changes nothing. */
    void count(Entry entry, int place) {
        long change = place == 0 && due.isEmpty() ? 0 : entry.changeOf(Account.REFUNDS_DUE);
        if (change == 0) {
            return;
        }
        String key = entry.checkout() + '/' + entry.seller() + '/' + entry.transfer();
        boolean mayBeFirst = switch (entry.kind()) {
            case REFUND_RESERVED, CAPTURE_HELD, CLAWBACK_HELD -> true;
            default -> false;
        };
        Draw noted = due.remove(key);
        if (noted == null && mayBeFirst && place > 0) {
            noted = new Draw(GatewayNumber.of(place + 1), 0);
        }
        if (noted != null) {
            moveFromFirst(entry.currency(), noted.place(), change);
            if (noted.amount() + change != 0) {
                due.put(key, new Draw(noted.gateway(), noted.amount() + change));
            }
        }
    }

    @Override
    public void write(Encoder out) {
        out.list(byCurrency.entrySet(), (each, to) -> each.getValue().write(to.text(each.getKey())));
        out.list(due.entrySet(), (each, to) -> each.getValue().write(to.text(each.getKey())));
    }

    static Claims read(Decoder in) {
        var claims = new Claims();
        for (int left = in.count(); left > 0; left--) {
            claims.byCurrency.put(in.text(), Holdings.read(in));
        }
        for (int left = in.count(); left > 0; left--) {
            claims.due.put(in.text(), Draw.read(in));
        }
        return claims;
    }
}

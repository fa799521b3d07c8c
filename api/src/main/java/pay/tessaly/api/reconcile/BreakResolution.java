package pay.tessaly.api.reconcile;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import pay.tessaly.api.Allowance;
import pay.tessaly.api.CardCheck;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Requesters;
import pay.tessaly.api.RulesForNew;
import pay.tessaly.api.SingleChange;
import pay.tessaly.api.Valid;
import pay.tessaly.backoffice.reconcile.ReconcileQuery;
import pay.tessaly.base.Decoder;
import pay.tessaly.engine.json.Json;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.reconcile.Break;
import pay.tessaly.money.reconcile.Difference;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.reconcile.ReconcileCommand;

/** One request to resolve a break. */
final class BreakResolution {
    private static final String DIRECTION_RULE =
            "must say what the row did to the money at the gateway: in, out or none";
    private static final int MAX_POSTING_POLLS = 40;

    private final Exchange exchange;
    private final Numbered id;
    private final Fields body;
    private final Break.Resolution how;
    private final String note;
    private final int version;
    private final Movement.@Nullable Type direction;
    private final String currency;
    private final long amount;

    BreakResolution(Exchange exchange, Numbered id) {
        this.exchange = exchange;
        this.id = id;
        body = exchange.body(Set.of("resolution", "note", "version", "direction", "currency", "amount"));
        how = switch (body.text("resolution")) {
            case "write_off" -> Break.Resolution.WRITE_OFF;
            case "seller" -> Break.Resolution.SELLER;
            default -> throw body.invalid("resolution", "must be write_off or seller");
        };
        note = Valid.reason("note", body.text("note"));
        version = (int) body.whole("version", 1, Integer.MAX_VALUE, 0);
        direction = body.has("direction") ? direction(body) : null;
        boolean givesMoney = body.has("currency") || body.has("amount");
        if (givesMoney && !moves(direction)) {
            throw body.invalid("amount", "and currency are only for the direction in or out");
        }
        currency = givesMoney ? body.currency("currency") : "";
        amount = givesMoney ? body.whole("amount", 1, Movement.MAX_AMOUNT) : 0;
    }

    private static Movement.Type direction(Fields body) {

        return switch (body.text("direction")) {
            case "in" -> Movement.Type.UNKNOWN_IN;
            case "out" -> Movement.Type.UNKNOWN_OUT;
            case "none" -> Movement.Type.UNKNOWN;
            default -> throw body.invalid("direction", DIRECTION_RULE);
        };
    }

    private static boolean moves(Movement.@Nullable Type direction) {
        return direction == Movement.Type.UNKNOWN_IN || direction == Movement.Type.UNKNOWN_OUT;
    }

    void run() {
        new RulesForNew(exchange, id.shard(), new ReconcileQuery.FindBreak(id.number()))
                .check(
                        () -> new CardCheck(exchange).note("note", note),
                        saved -> breakIn(saved).note().equals(note),
                        this::requireBreak);
    }

    private static Break breakIn(Decoder found) {
        found.flag();
        return Break.read(found);
    }

    private void requireBreak() {
        // The command names the version that is read here, and an unknown row's break doesn't change while it is open.
        // So this still holds at the commit.
        exchange.read(id.shard(), new ReconcileQuery.FindBreak(id.number()), answer -> {
            Break found = id.require(breakIn(answer));
            if (moves(direction)
                    && currency.isEmpty()
                    && found.isOpen()
                    && found.difference().either().currency().isEmpty()) {
                throw body.invalid("amount", "and currency must be given, since this row's can't be read");
            }
            Map<String, Long> moved = new TreeMap<>();
            found.difference().amounts().forEach((code, sum) -> moved.put(code, Math.abs(sum)));
            if (moves(direction)) {
                Movement row = found.difference().either();
                moved.merge(
                        currency.isEmpty() ? row.currency() : currency,
                        currency.isEmpty() ? Math.abs(row.amount()) : amount,
                        Math::max);
            }
            moved.forEach(exchange.key().limits()::require);
            moved.values().removeIf(sum -> sum == 0);
            var allowance = new Allowance(exchange, id.shard(), found.subject());
            Runnable save = () -> save(allowance, found.version());
            if (!found.isOpen() || (version != 0 && version != found.version())) {
                answer(found, version);
            } else if (moved.isEmpty() && exchange.approval() == null) {
                save.run();
            } else if (moved.size() == 1) {
                moved.forEach((code, sum) -> allowance.checkReplacing(found.version(), code, sum, save));
            } else {
                allowance.checkReplacing(found.version(), "", 0, save);
            }
        });
    }

    private void save(Allowance allowance, int seenVersion) {
        String keyName = exchange.keyName();
        ReconcileCommand command = direction == null
                ? new ReconcileCommand.Resolve(id.number(), keyName, how, note, seenVersion)
                : new ReconcileCommand.ResolveUnknown(id.number(), keyName, how, note, direction, currency, amount);
        SingleChange.write(
                allowance,
                Requesters.signWithRequest(exchange, PartTag.RECONCILIATION.address(command)),
                saved -> answer(Break.read(saved), seenVersion),
                this::show);
    }

    private void answer(Break now, int seenVersion) {
        requireResolvedAsAsked(now, seenVersion);
        show();
    }

    private void show() {
        BreakRoutes.show(exchange, id, MAX_POSTING_POLLS);
    }

    private void requireResolvedAsAsked(Break now, int seenVersion) {
        boolean isUnknown = now.difference().cause() == Difference.Cause.UNKNOWN_ROW;
        if (isUnknown != (direction != null)) {
            throw body.invalid(
                    "direction", isUnknown ? DIRECTION_RULE : "is only for a break whose cause is unknown_row");
        }
        if (isUnknown && now.resolution() == Break.Resolution.MATCHED) {
            // The row is a failure that is booked, so its money has moved once, whichever way the caller says.
            return;
        }
        if (now.isOpen() && seenVersion != 0 && now.version() != seenVersion) {
            throw new Problem(409, "break_changed", "the break has changed since that version; look at it again");
        }
        if (now.isOpen()) {
            throw body.invalid("resolution", "must be write_off, since this break names no seller");
        }
        Movement row = now.difference().either();
        boolean isOtherMoney =
                !currency.isEmpty() && (!row.currency().equals(currency) || Math.abs(row.amount()) != amount);
        boolean isOtherVersion = version != 0 && now.version() != version + 1;
        if (now.resolution() != how || (isUnknown && row.type() != direction) || isOtherMoney || isOtherVersion) {
            throw new Problem(
                    409,
                    "already_resolved",
                    "the break was resolved as " + Json.name(now.resolution())
                            + (isUnknown ? ", with the direction " + BreakRoutes.directionOf(now) : "")
                            + (isOtherMoney || isOtherVersion ? ", for another amount" : ""));
        }
    }
}

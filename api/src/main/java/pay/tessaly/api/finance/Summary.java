package pay.tessaly.api.finance;

import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.Standing;
import pay.tessaly.money.journal.Turnover;

/** One currency's figures for a period, under the names that the API gives them. */
record Summary(String currency, Standing opening, Standing closing) {
    Map<String, BigInteger> figures() {
        Map<String, BigInteger> figures = new LinkedHashMap<>();
        figures.put("sales", gross(EntryKind.SALE).subtract(gross(EntryKind.CAPTURE_FAILED)));
        figures.put("funding", change(Account.FUNDING).negate());
        figures.put("fees", change(Account.FEES));
        figures.put("tax", change(Account.TAX).add(change(Account.TAX_REMITTED)));
        figures.put("refunds", gross(EntryKind.REFUND_PAID).subtract(gross(EntryKind.REFUND_RETURNED)));
        figures.put("chargebacks", turnover(Turnover::chargebacks));
        figures.put("payouts", gross(EntryKind.PAYOUT_PAID).subtract(gross(EntryKind.PAYOUT_RETURNED)));
        return figures;
    }

    Map<String, Map<String, BigInteger>> byAccount() {
        Map<String, Map<String, BigInteger>> all = new LinkedHashMap<>();
        for (Account account : Account.ALL) {
            Map<String, BigInteger> figures = new LinkedHashMap<>();
            figures.put("opening", opening.totals().balance(account));
            figures.put(
                    "debits",
                    closing.totals().debits(account).subtract(opening.totals().debits(account)));
            figures.put(
                    "credits",
                    closing.totals().credits(account).subtract(opening.totals().credits(account)));
            figures.put("closing", closing.totals().balance(account));
            all.put(account.nameFor("*"), figures);
        }
        return all;
    }

    /** The empty name has the entries from before V0_5 that name neither a gateway nor an owner. */
    Map<String, Map<String, BigInteger>> byGateway(GatewayRoster roster) {
        Map<String, Map<String, BigInteger>> all = new TreeMap<>();
        closing.turnover().forEach((number, end) -> {
            String name = number != 0 || roster.founded() == 1 ? roster.nameAt(Math.max(0, number - 1)) : "";
            Turnover start = opening.turnover().getOrDefault(number, new Turnover());
            Map<String, BigInteger> figures = all.computeIfAbsent(name, _ -> new LinkedHashMap<>());
            for (EntryKind kind : EntryKind.ALL) {
                if (!lineOf(kind).isEmpty()) {
                    figures.merge(lineOf(kind), end.paidIn(kind).subtract(start.paidIn(kind)), BigInteger::add);
                }
            }
        });
        all.values().removeIf(figures -> figures.values().stream().allMatch(sum -> sum.signum() == 0));
        all.values()
                .forEach(figures ->
                        figures.put("net", figures.values().stream().reduce(BigInteger.ZERO, BigInteger::add)));
        return all;
    }

    /** Empty for a kind that moves nothing at a gateway. */
    private static String lineOf(EntryKind kind) {
        return switch (kind) {
            case SALE, CAPTURE_HELD, CAPTURE_FAILED -> "captures";
            case REFUND_PAID, REFUND_RETURNED, CAPTURE_REVERSED -> "refunds";
            case CHARGEBACK, CHARGEBACK_REVERSED -> "chargebacks";
            case PAYOUT_PAID, PAYOUT_RETURNED -> "payouts";
            case GATEWAY_FEE, GATEWAY_FEE_REVERSED -> "gateway_fees";
            case TRANSFER_TO_BANK, TRANSFER_FROM_BANK -> "transfers";
            case CLAWBACK_HELD, CLAWBACK_RELEASED -> "clawbacks";
            case BREAK_SURPLUS, BREAK_SHORTFALL -> "breaks";
            default -> "";
        };
    }

    private BigInteger change(Account account) {
        return closing.totals().balance(account).subtract(opening.totals().balance(account));
    }

    private BigInteger gross(EntryKind kind) {
        return turnover(each -> each.gross(kind));
    }

    private BigInteger turnover(Function<Turnover, BigInteger> figure) {
        return sum(closing, figure).subtract(sum(opening, figure));
    }

    private static BigInteger sum(Standing standing, Function<Turnover, BigInteger> figure) {
        return standing.turnover().values().stream().map(figure).reduce(BigInteger.ZERO, BigInteger::add);
    }
}

package pay.tessaly.load.history;

/** A read of an account that was answered. */
public record BalanceRead(String account, String currency, long sentUs, long answeredUs, Totals totals) {}

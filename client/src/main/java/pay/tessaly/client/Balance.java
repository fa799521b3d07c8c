package pay.tessaly.client;

import java.math.BigInteger;

/** An account's totals in minor units, which may pass 2^63. The balance is credits less debits. */
public record Balance(String account, String currency, BigInteger debits, BigInteger credits, BigInteger balance) {}

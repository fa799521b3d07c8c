package pay.tessaly.client;

import java.math.BigInteger;

/**
 * A payable balance below zero.
 *
 * @param pending the seller's funds that will go towards it as they are released
 */
public record Debt(String seller, String currency, BigInteger owed, BigInteger pending) {}

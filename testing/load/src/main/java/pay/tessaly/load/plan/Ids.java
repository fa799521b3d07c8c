package pay.tessaly.load.plan;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.UUID;

/**
 * Ids of a run: the part and the number, scrambled reversibly, and then the run. They are UUIDs, or 20 digits in base 32. Both sort
 * at random. Ids that count up would let an index skip most of its tables, and flatter the cluster.
 */
public final class Ids {
    /** From {@link #number}: the id belongs to another part of this run. */
    public static final int OTHER_PART = -1;
    /** From {@link #number}: the id is not of this run. */
    public static final int OTHER_RUN = -2;
    /** From {@link #number}: the id ends like this run's, but no part could have made it. */
    public static final int MALFORMED = -3;

    private static final String MARKET = "m-";
    private static final String RISKY = "risky-";
    private static final int RADIX = 32;
    private static final int SCRAMBLED_LENGTH = 13;
    private static final int RUN_LENGTH = 7;

    private static final int UUID_LENGTH = 36;

    private final boolean areUuids;
    private final String run;
    private final long salt;
    private final Part part;

    /** All parts of a run give the same {@code runMs}, and no other run on the cluster does. */
    public Ids(long runMs, Part part, boolean areUuids) {
        this.part = part;
        this.areUuids = areUuids;
        salt = HashCommon.murmurHash3(runMs);
        run = lastDigits(runMs, RUN_LENGTH);
    }

    private static String lastDigits(long value, int length) {
        String digits = Long.toUnsignedString(value, RADIX);
        return digits.length() < length
                ? "0".repeat(length - digits.length()) + digits
                : digits.substring(digits.length() - length);
    }

    public static String seller(int seller) {
        return "s-" + seller;
    }

    /** The reverse of {@link #seller}, or -1. */
    static int sellerNumber(String id) {
        try {
            return id.startsWith("s-") ? Integer.parseInt(id, 2, id.length(), 10) : -1;
        } catch (NumberFormatException e) {
            return -1;
        }
    }

    public long uniqueToPart() {
        return salt + part.index();
    }

    public String of(int number) {
        long scrambled = HashCommon.mix(salt ^ ((long) part.index() << Integer.SIZE | number));
        return areUuids
                ? new UUID(scrambled, lowHalfFor(scrambled)).toString()
                : lastDigits(scrambled, SCRAMBLED_LENGTH) + run;
    }

    /** It names the run. If it were the same in every id, a history would compress better than a real one. */
    private long lowHalfFor(long highHalf) {
        return salt ^ HashCommon.murmurHash3(highHalf);
    }

    private boolean isOfRun(String id) {
        if (!areUuids) {
            return id.endsWith(run);
        }
        try {
            UUID uuid = id.length() == UUID_LENGTH ? UUID.fromString(id) : null;
            return uuid != null && uuid.getLeastSignificantBits() == lowHalfFor(uuid.getMostSignificantBits());
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    public String shopper(int shopper) {
        return areUuids
                ? new UUID(HashCommon.murmurHash3(shopper + 1L), HashCommon.mix(shopper + 1L)).toString()
                : "u-" + shopper;
    }

    public String token(int shopper) {
        return areUuids
                ? "tok_" + lastDigits(HashCommon.mix(shopper + 2L), 12)
                        + lastDigits(HashCommon.murmurHash3(shopper + 2L), 11)
                : "tok_u" + shopper;
    }

    String ofMarketOrder(int number) {
        return MARKET + of(number);
    }

    public String riskySeller(int number) {
        return RISKY + of(number);
    }

    public boolean isRiskySeller(String seller) {
        return seller.startsWith(RISKY) && isOfRun(seller.substring(RISKY.length()));
    }

    public int partOfRiskySeller(String seller) {
        return partOf(seller.substring(RISKY.length()));
    }

    /** Whether it is the id of a marketplace order of any part of this run. */
    public boolean isMarketOrder(String id) {
        return id.startsWith(MARKET) && isOfRun(id.substring(MARKET.length()));
    }

    /** The part that an operation or an entry belongs to. Either id may be empty. */
    public int partOf(String checkout, String transfer) {
        return isMarketOrder(checkout)
                ? partOf(checkout.substring(MARKET.length()))
                : partOf(transfer.isEmpty() ? checkout : transfer);
    }

    /** The part that made an id. One that none made counts as this part's. */
    public int partOf(String id) {
        return number(id, Integer.MAX_VALUE) == OTHER_PART ? (int) (unscramble(id) >>> Integer.SIZE) : part.index();
    }

    private long unscramble(String id) {
        return salt
                ^ HashCommon.invMix(
                        areUuids
                                ? UUID.fromString(id).getMostSignificantBits()
                                : Long.parseUnsignedLong(id, 0, SCRAMBLED_LENGTH, RADIX));
    }

    /** The number in one of this part's ids, which is below {@code limit}; otherwise a negative constant. */
    public int number(String id, int limit) {
        if (!isOfRun(id)) {
            return OTHER_RUN;
        }
        if (id.length() != (areUuids ? UUID_LENGTH : SCRAMBLED_LENGTH + RUN_LENGTH)) {
            return MALFORMED;
        }
        try {
            long plain = unscramble(id);
            long partIndex = plain >>> Integer.SIZE;
            if (partIndex != part.index()) {
                return partIndex < part.count() ? OTHER_PART : MALFORMED;
            }
            int number = (int) plain;
            return number >= 0 && number < limit ? number : MALFORMED;
        } catch (IllegalArgumentException e) {
            return MALFORMED;
        }
    }
}

package pay.tessaly.money.journal;

/**
 * Wherever a seller's id is kept, one of the platform's own names may stand in its place. It then has a sign in front that no id
 * starts with, so a seller and a platform leg of the same name share no account, record or reference.
 */
public final class Party {
    /** An id may contain it, so a gateway takes it in a reference. */
    private static final char PLATFORM = '_';

    private static final char SOURCE = '+';

    private Party() {}

    /** A leg of the platform's own, such as its shipping. */
    public static String platform(String name) {
        return PLATFORM + name;
    }

    /** A source of {@link Funding}. */
    public static String source(String name) {
        return SOURCE + name;
    }

    public static boolean isPlatform(String party) {
        return !party.isEmpty() && isSignOfPlatform(party.charAt(0));
    }

    public static boolean isSignOfPlatform(int character) {
        return character == PLATFORM;
    }

    /** The entries that concern nobody have an empty party. */
    public static boolean isSeller(String party) {
        return !party.isEmpty() && party.charAt(0) != PLATFORM && party.charAt(0) != SOURCE;
    }

    /** A client may leave out that a leg is the platform's. */
    public static boolean isCalled(String party, String asked) {
        return party.equals(asked) || nameOf(party).equals(asked);
    }

    /** As a client knows it. */
    public static String nameOf(String party) {
        return party.isEmpty() || isSeller(party) ? party : party.substring(1);
    }
}

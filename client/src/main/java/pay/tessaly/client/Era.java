package pay.tessaly.client;

/**
 * The time between two restores that lost history. After such a restore, the repeat of a payment that had failed looks just like a new
 * one, and only its sender knows which it is. So each payment names the era of its first attempt: read {@link Tessaly#era}, save its name
 * with the payment's id, and give the same one to every repeat. A cluster refuses with {@code old_era} what it has no record of from an earlier era.
 */
public record Era(String name) {
    /** That of a cluster which has never lost history. */
    public static final Era FIRST = new Era("");

    public Era {
        if (!name.matches("[0-9a-z]*")) {
            throw new IllegalArgumentException("the era must be one that the cluster gave");
        }
    }
}

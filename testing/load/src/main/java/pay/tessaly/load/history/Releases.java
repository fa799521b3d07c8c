package pay.tessaly.load.history;

import static pay.tessaly.load.history.RunClock.NEVER;

/** When the one capture or cancel of each manual checkout was sent and saved. One thread writes any one checkout. */
public final class Releases {
    private final long[] sentUs;
    private final long[] savedUs;

    Releases(int capacity) {
        sentUs = Sightings.never(capacity);
        savedUs = Sightings.never(capacity);
    }

    /** An attempt ended in anything but a refusal, so it may have had its effect from the time it was sent. */
    public void maySave(int checkout, long atUs) {
        sentUs[checkout] = Math.min(sentUs[checkout], atUs);
    }

    public void saved(int checkout, long atUs) {
        savedUs[checkout] = Math.min(savedUs[checkout], atUs);
    }

    /** When the first attempt that wasn't refused was sent, or {@link RunClock#NEVER}. */
    public long sentUs(int checkout) {
        return sentUs[checkout];
    }

    /** From when the checkout must finish, or {@link RunClock#NEVER} while it may stay open. */
    long releasedUs(int checkout) {
        return savedUs[checkout] == NEVER ? sentUs[checkout] : savedUs[checkout];
    }
}

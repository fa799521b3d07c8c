package pay.tessaly.load.traffic;

import pay.tessaly.load.history.Sightings;

/** One kind of numbered resource, as it looks on the wire. */
interface Resources {
    Sightings sightings();

    String path(int number);

    byte[] body(int number);

    /** Whether an answer describes the resource that was asked for, in a status that its kind can have. */
    boolean matches(int number, Shown shown);

    /** From when its time to finish runs. */
    default long startedUs(int number) {
        return sightings().firstSeenUs(number);
    }

    /** Called once, when the resource is first seen final. */
    void finished(int number, Shown shown, long nowUs);
}

package pay.tessaly.load.workload;

/** A fault that starts at {@code atS} and is undone {@code forS} later. */
public record NodeFault(double atS, Kind kind, Who who, double forS) {
    public enum Kind {
        KILL,
        PAUSE,
        WIPE_DISK,
        OLD_DISK,
        ISOLATE
    }

    public enum Who {
        ANY,
        BUSIEST,
        MINORITY,
        ALL
    }
}

package pay.tessaly.simulation.fault;

/** The kinds of fault. */
public enum Fault {
    KILL,
    POWER_CUT,
    POWER_CUT_IN_DISK_OPERATION,
    POWER_CUT_IN_RECOVERY,
    BLACKOUT,
    FAILED_SYNC,
    GRACEFUL_STOP,
    FREEZE,
    STALLED_REACTORS,
    STALLED_DISK,
    NEARLY_FULL_DISK,
    ISOLATION,
    ONE_WAY_CUT,
    CUT_LINK,
    RESET_CONNECTIONS,
    LOSSY_NETWORK,
    SLOW_NETWORK,
    CLOCK_JUMP,
    WIPED_DISK,
    OLD_DISK,
    FLIPPED_BIT,
    GATEWAY
}

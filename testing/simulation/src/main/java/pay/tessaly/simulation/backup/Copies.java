package pay.tessaly.simulation.backup;

/** Copies of a cluster that are taken while it works. */
interface Copies {
    int count();

    /** Picks one while the cluster still runs. The result starts and promotes a cluster on it, once the old one is stopped. */
    Runnable pick();
}

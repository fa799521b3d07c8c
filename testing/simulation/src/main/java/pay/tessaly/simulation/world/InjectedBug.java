package pay.tessaly.simulation.world;

/** A scenario throws it inside a node on purpose, so the node may log it without failing the run. */
public final class InjectedBug extends RuntimeException {
    public InjectedBug() {
        super("injected by the simulation");
    }
}

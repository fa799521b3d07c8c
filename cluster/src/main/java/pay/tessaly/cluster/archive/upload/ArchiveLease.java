package pay.tessaly.cluster.archive.upload;

import java.util.function.Consumer;
import pay.tessaly.cluster.archive.layout.Mark;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.host.Dismissal;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.host.StoreException;

/**
 * A node's knowledge that its cluster has no successor. It looks for the seal every second, and a look that finds none
 * holds for {@link Mark#LEASE_MS} from its start. So a node that is cut off from the store is fenced as surely as one that
 * sees the seal. The look also reads the cluster's first object, since an empty or wrong folder has no seal either.
 *
 * <p>One loop changes it, and any may read it.
 */
final class ArchiveLease {
    private static final long LOOK_EVERY_MS = 1000;

    /** Several looks in a row have failed by then. */
    private static final long SILENT_MS = 2500;

    private final Loop loop;
    private final ObjectStore store;
    private final Names names;
    private final String url;
    private final Consumer<String> onFailure;

    /** When the last look that found no seal began, or this node's first. */
    private volatile long lookedMs;

    private volatile boolean hasLooked;
    private long triedMs;

    ArchiveLease(Loop loop, ObjectStore store, Names names, String url, Consumer<String> onFailure) {
        this.loop = loop;
        this.store = store;
        this.names = names;
        this.url = url;
        this.onFailure = onFailure;
        lookedMs = loop.nowMs();
        triedMs = lookedMs;
    }

    /** Called several times a second. A look that is late is repeated at each, until the store counts as silent. */
    void tick() {
        long nowMs = loop.nowMs();
        boolean isDue = !hasLooked || ageMs(nowMs) >= LOOK_EVERY_MS;
        if (isDue && (!isSilent(nowMs) || nowMs - triedMs >= LOOK_EVERY_MS)) {
            triedMs = nowMs;
            look(nowMs);
        }
    }

    private void look(long startedMs) {
        var opened = store.get(names.opened());
        var sealed = store.get(names.sealed());
        ObjectStore.then(
                sealed,
                loop,
                seal -> {
                    if (seal.isPresent()) {
                        throw dismissal();
                    }
                    ObjectStore.then(opened, loop, mark -> renewIf(mark.isPresent(), startedMs), this::failed);
                },
                failure -> {
                    failed(failure);
                    if (failure.kind() != StoreException.Kind.UNAVAILABLE) {
                        obeyIfListed();
                    }
                });
    }

    /** Whoever can't read a seal must still obey it. But a proxy's page in its place reads just like a damaged one. */
    private void obeyIfListed() {
        ObjectStore.then(
                store.list(names.root()),
                loop,
                listing -> {
                    if (Names.isListed(names.sealed(), listing)) {
                        throw dismissal();
                    }
                },
                this::failed);
    }

    private void renewIf(boolean isRightStore, long startedMs) {
        if (isRightStore) {
            lookedMs = Math.max(lookedMs, startedMs);
            hasLooked = true;
        } else {
            onFailure.accept(url + " lacks " + names.opened()
                    + " on this node, so it isn't the store that holds the cluster's archive; is it mounted?");
        }
    }

    private void failed(StoreException failure) {
        onFailure.accept(String.valueOf(failure.getMessage()));
    }

    private Dismissal dismissal() {
        return new Dismissal("the archive at " + url + " is sealed: a restore has taken this cluster over, so this node"
                + " stops, and will stop again whenever it is started. Use the restored cluster");
    }

    boolean isValid(long nowMs) {
        return nowMs < validUntilMs();
    }

    long validUntilMs() {
        return hasLooked ? lookedMs + Mark.LEASE_MS : Long.MIN_VALUE;
    }

    boolean isSilent(long nowMs) {
        return ageMs(nowMs) > SILENT_MS;
    }

    long ageMs(long nowMs) {
        return nowMs - lookedMs;
    }
}

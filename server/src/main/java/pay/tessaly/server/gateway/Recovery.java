package pay.tessaly.server.gateway;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.service.Leader;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.server.json.Json;

/**
 * What one leader must find out at the gateway in a restored cluster, which has forgotten what it did after its backup.
 * In any other cluster it asks for nothing.
 */
public final class Recovery {
    private final GatewayDesk desk;
    private final Leader leader;
    private final Supplier<OptionalLong> backupAtMs;

    /** Open checkouts that had no authorization at the gateway, and so nothing else either. */
    private final Set<String> provedNew = new HashSet<>();

    /** Open checkouts with a call that the old cluster never got an outcome for. */
    private final Set<String> provedUnfinished = new HashSet<>();

    private final Set<String> searchingForCaptures = new HashSet<>();
    private boolean ended;

    /** @param backupAtMs when the backup was taken, for as long as the cluster is recovering from one */
    Recovery(GatewayDesk desk, Leader leader, Supplier<OptionalLong> backupAtMs) {
        this.desk = desk;
        this.leader = leader;
        this.backupAtMs = backupAtMs;
    }

    /** A call that the old cluster may have made. It is searched for before it is sent. */
    final class Forgotten {
        private final GatewayCall call;
        private final long backupMs;

        /** Completing a checkout that had been undone would credit its sellers with refunded money. */
        private final ArrayDeque<OperationRef> signsOfUndoing = new ArrayDeque<>();

        private Forgotten(GatewayCall call, long backupMs) {
            this.call = call;
            this.backupMs = backupMs;
            OperationRef ref = call.ref();
            if (ref.kind() == Kind.CAPTURE) {
                signsOfUndoing.add(new OperationRef(Kind.VOID, ref.owner(), "", 1));
                signsOfUndoing.add(new OperationRef(Kind.REVERSAL, ref.owner(), ref.part(), 1));
            }
        }

        /** The old cluster can't have used a key before both the intent and the backup. */
        long earliestUseMs() {
            return Math.min(call.sinceMs(), backupMs);
        }

        /** While there are, nothing else may be done about the call. */
        boolean hasSignsToSearch() {
            return !signsOfUndoing.isEmpty();
        }

        void searchForSign(Consumer<Sighting> then) {
            desk.gateway().searchAny(signsOfUndoing.getFirst(), (sighting, reason) -> {
                if (sighting == Sighting.Nothing.NOT_FOUND) {
                    signsOfUndoing.removeFirst();
                } else if (sighting.isOperation()) {
                    signsOfUndoing.clear();
                    propose(new CheckoutCommand.Undo(call.ref().owner(), reasonNamed(reason)));
                }
                then.accept(sighting);
            });
        }

        /** @param keyIsLive false once the key has given an error, after which the old cluster may have used another */
        void saw(Sighting sighting, boolean keyIsLive) {
            Kind kind = call.ref().kind();
            boolean absent = sighting == Sighting.Nothing.NOT_FOUND;
            if ((kind == Kind.AUTHORIZATION || kind == Kind.CAPTURE)
                    && (absent || sighting instanceof Sighting.Pending)) {
                provedUnfinished.add(call.ref().owner());
            }
            if (kind == Kind.AUTHORIZATION && absent && keyIsLive) {
                provedNew.add(call.ref().owner());
            }
        }
    }

    @Nullable
    Forgotten asForgotten(GatewayCall call) {
        OptionalLong backupMs = backupAtMs.get();
        return backupMs.isEmpty() || provedNew.contains(call.ref().owner())
                ? null
                : new Forgotten(call, backupMs.getAsLong());
    }

    /** The first release gave the gateway no reason. */
    private static Checkout.Reason reasonNamed(String name) {
        return Arrays.stream(Checkout.Reason.values())
                .filter(reason ->
                        reason != Checkout.Reason.NONE && Json.name(reason).equals(name))
                .findFirst()
                .orElse(Checkout.Reason.CANCELED);
    }

    /**
     * Whether the checkout may have completed after the backup, in which case it is being looked up and must not be
     * given up. Its goods are shipped, and if it has been refunded since, the gateway would decline its reversal for ever.
     */
    public boolean isLookingUp(Checkout checkout) {
        if (backupAtMs.get().isEmpty() || provedUnfinished.contains(checkout.key())) {
            return false;
        }
        if (checkout.phase() == Checkout.Phase.HELD && searchingForCaptures.add(checkout.key())) {
            searchForCaptures(checkout.key(), checkout.order().legs(), desk.seesAllSentBeforeItOpened());
        }
        return checkout.phase().isUndecided();
    }

    /** A manual checkout has no open call to find this out by. Any capture shows that its client had asked for all. */
    private void searchForCaptures(String checkout, List<Order.Leg> legs, boolean absenceIsProof) {
        OperationRef capture =
                new OperationRef(Kind.CAPTURE, checkout, legs.getFirst().seller(), 1);
        desk.gateway().searchAny(capture, (sighting, _) -> {
            boolean absent = sighting == Sighting.Nothing.NOT_FOUND;
            if (absent && legs.size() > 1) {
                searchForCaptures(checkout, legs.subList(1, legs.size()), absenceIsProof);
                return;
            }
            boolean stillOpen = searchingForCaptures.remove(checkout);
            if (sighting.isOperation()) {
                propose(new CheckoutCommand.Signal(checkout, CheckoutCommand.Action.CAPTURE));
            } else if (absent && absenceIsProof && stillOpen) {
                provedUnfinished.add(checkout);
            }
        });
    }

    private void propose(CheckoutCommand command) {
        if (!ended) {
            leader.propose(command);
        }
    }

    public void finished(String sagaKey) {
        if (!provedUnfinished.isEmpty() || !searchingForCaptures.isEmpty()) {
            provedUnfinished.remove(sagaKey);
            provedNew.remove(sagaKey);
            searchingForCaptures.remove(sagaKey);
        }
    }

    void end() {
        ended = true;
    }
}
